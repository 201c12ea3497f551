#!/usr/bin/env python3
"""Runs a shell script on an emulated processor, and prints what it printed.

usage: tools/processors/emulator.py FOLDER MODEL [FILE]... < SCRIPT

FOLDER holds what `unpack-emulator` made. MODEL is any of QEMU's, such as Haswell or qemu64. The script starts
in a directory with a copy of each FILE. The machine has one core, BusyBox, this machine's C library, and
neither a disk nor a network. QEMU translates every instruction, so those that MODEL lacks are illegal.
"""

import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# Room for an attempt's default memory limit, and for the files. Untouched pages cost nothing.
MEMORY = "3G"
FINISHED = "the script has finished\n"

# The kernel's command line sets $script. The first serial port is the console, and the second has the output.
INIT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /tmp /files
mount -t proc proc /proc
mount -t devtmpfs dev /dev
cd /files
{{ sh "/scripts/$script" 2>&1 && echo -n '{FINISHED}'; }} | cat > /dev/ttyS1
poweroff -f
"""


def libraries(file: Path) -> list[str]:
    """The paths of the shared libraries that `file` needs, if it is an executable."""
    return re.findall(
        r"(/\S+) \(0x", subprocess.run(["ldd", file], capture_output=True, text=True, check=False).stdout
    )


def pack(emulator: Path, files: list[Path], scripts: list[str], scratch: Path) -> Path:
    """Makes the initramfs, which is the machine's only file system."""
    root, initramfs = scratch / "root", scratch / "initramfs"
    copies = {f"/files/{file.name}": file for file in files} | {"/bin/busybox": emulator / "busybox"}
    copies |= {library: Path(library) for file in files for library in libraries(file)}
    for name, source in copies.items():
        link = Path(f"{root}{name}")
        link.parent.mkdir(parents=True, exist_ok=True)
        link.symlink_to(source.resolve(strict=True))
    (root / "scripts").mkdir()
    for number, script in enumerate(scripts):
        (root / f"scripts/{number}").write_text(script)
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)

    names = "".join(f"{path.relative_to(root)}\n" for path in sorted(root.rglob("*")))
    cpio = [f"{emulator}/busybox", "cpio", "-o", "-L", "-H", "newc", "-F", str(initramfs)]
    subprocess.run(cpio, input=names, text=True, cwd=root, check=True)
    return initramfs


def boot(emulator: Path, model: str, initramfs: Path, script: int) -> str:
    """Starts a machine, and returns what its script printed."""
    output = initramfs.with_name(f"output-{script}")
    command = [f"{emulator}/loader", "--library-path", f"{emulator}/libraries", f"{emulator}/qemu"]
    command += ["-L", f"{emulator}/firmware", "-accel", "tcg", "-cpu", model, "-m", MEMORY]
    command += ["-no-user-config", "-nodefaults", "-nic", "none", "-display", "none", "-no-reboot"]
    command += ["-serial", "stdio", "-serial", f"file:{output}", "-kernel", f"{emulator}/kernel"]
    # On a busy host the kernel's check of the timer can miss its interrupts, and panic.
    options = f"console=ttyS0 quiet panic=-1 no_timer_check mitigations=off script={script}"
    command += ["-initrd", str(initramfs), "-append", options]
    environment = {"QEMU_MODULE_DIR": f"{emulator}/libraries"}
    console = subprocess.run(
        command,
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        check=False,
    )
    printed = output.read_text() if output.exists() else ""
    if not printed.endswith(FINISHED):
        sys.exit(f"{console.stderr}{console.stdout}{printed[-4000:]}\nthe script failed on {model}")
    return printed.removesuffix(FINISHED)


def emulate(folder: Path, model: str, files: list[Path], scripts: list[str]) -> list[str]:
    """Runs all the scripts at once, each on a machine of its own, and returns what each printed."""
    emulator = folder.resolve() / "emulator"
    if not emulator.is_dir():
        sys.exit(f"{folder} has no emulator; run tools/processors/unpack-emulator {folder}")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(len(scripts)) as pool:
        initramfs = pack(emulator, files, scripts, Path(scratch))
        return list(pool.map(lambda script: boot(emulator, model, initramfs, script), range(len(scripts))))


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    print(*emulate(Path(sys.argv[1]), sys.argv[2], [*map(Path, sys.argv[3:])], [sys.stdin.read()]), end="")

#!/usr/bin/env python3
"""DA14. A regression was kept with a feature of another package, which is then deleted. `keep --confirm` should work, or
say what to pass."""
from cases import *

project = stage()
(project / "helper/src").mkdir(parents=True)
(project / "helper/src/lib.rs").touch()
helper = '[package]\nname = "helper"\nedition = "2024"\n'
(project / "helper/Cargo.toml").write_text(helper + "[features]\nextra = []\n")
with open(project / "Cargo.toml", "a") as manifest:
    manifest.write('\n[dependencies]\nhelper = { path = "helper" }\n')

found = Command("run", "delayed", "--features", "helper/extra", "--fail-fast", "--jobs", 2, "--out", "out", cwd=project)
[kept] = Command("keep", found.expect(100).example(), "--effort", "5s", "--jobs", 2, cwd=project).expect(0).rows("kept")
file, source = project / kept["path"], project / "tests/scenarios/datagrams.rs"
as_kept = file.read_bytes()
source.write_text(source.read_text().replace("within(millis(100))", "within(secs(5))"))


def confirm():
    file.write_bytes(as_kept)
    return Command("keep", "--confirm", file, "--effort", "5s", "--jobs", 2, cwd=project)


confirm().expect(0)
(project / "helper/Cargo.toml").write_text(helper)
done = confirm().expect(0, 2, 101)
judge(done.status != 101, f"exit status 101: {done.said[-400:]}")

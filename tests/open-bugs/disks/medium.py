"""medium.py FD IMAGE BAD: serves one file over FUSE. Reads of the block named in BAD fail, until it is written."""
import os, struct, sys

fuse, image, bad = int(sys.argv[1]), os.open(sys.argv[2], os.O_RDWR), sys.argv[3]


def is_bad(offset, size):
    block = open(bad).read()
    return block and offset // 4096 <= int(block) <= (offset + size - 1) // 4096


while True:
    try:
        request = os.read(fuse, (1 << 20) + 4096)
    except OSError:
        break
    (_, call, unique), body, error, answer = struct.unpack_from("IIQ", request), request[40:], 0, b""
    if call == 26:  # INIT
        answer = struct.pack("IIIIHHI", 7, 26, 0, 1 << 5, 16, 12, 1 << 17).ljust(64, b"\0")
    elif call in (3, 4):  # GETATTR, SETATTR
        answer = struct.pack("QII6Q10I", 999, 0, 0, 1, os.fstat(image).st_size, 0, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
    elif call == 14:  # OPEN, with no cache
        answer = struct.pack("QII", 0, 1, 0)
    elif call in (15, 16):  # READ, WRITE
        _, offset, size = struct.unpack_from("QQI", body)
        if call == 16:
            if is_bad(offset, size):
                open(bad, "w").close()
            answer = struct.pack("II", os.pwrite(image, body[40:40 + size], offset), 0)
        elif is_bad(offset, size):
            error = -5
        else:
            answer = os.pread(image, size, offset)
    elif call in (2, 36, 42):  # These take no answer.
        continue
    elif call not in (18, 20, 25):
        error = -38
    try:
        os.write(fuse, struct.pack("IiQ", 16 + len(answer), error, unique) + answer)
    except OSError:
        pass

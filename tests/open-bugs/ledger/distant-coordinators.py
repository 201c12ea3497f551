#!/usr/bin/env python3
"""UG5. A round trip between coordinators takes 650 ms. The cluster should serve.

In the control it takes 200 ms.
"""
import asyncio
import threading

from common import *


async def carry(reader, writer, delay):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(65536):
            loop.call_later(delay, lambda data=data: writer.is_closing() or writer.write(data))
    except OSError:
        pass
    loop.call_later(delay, writer.close)


async def relay(near, far, delay):
    async def join(reader, writer):
        try:
            other_reader, other_writer = await asyncio.open_connection("127.0.0.1", near)
        except OSError:
            return writer.close()
        await asyncio.gather(carry(reader, other_writer, delay), carry(other_reader, writer, delay))

    await (await asyncio.start_server(join, "127.0.0.1", far)).serve_forever()


def trial(is_control):
    cluster = Cluster(3)
    ports = re.findall(r'"127\.0\.0\.1:(\d+)"', (cluster.directory / "client.toml").read_text())
    for id, near, far in zip(cluster.ids, ports, free_ports(3)):
        delayed = relay(int(near), far, 0.1 if is_control else 0.325)
        threading.Thread(target=asyncio.run, args=[delayed], daemon=True).start()
        for file in (cluster.directory / f"coordinator-{other}.toml" for other in cluster.ids if other != id):
            file.write_text(file.read_text().replace(f':{near}"', f':{far}"'))
    cluster.start()
    serves = until(lambda: cluster.call("sweeps", seconds=15)[0] == 0, 45)
    cluster.show()
    return serves


judge(trial, 120)

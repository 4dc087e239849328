"""An asyncio HTTP service on $PORT. Each request reads a session from memcached, and writes it back."""

import asyncio
import json
import os
import zlib

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
idle: list[Connection] = []


async def visit(key: bytes) -> None:
    host, port = os.environ["STORE"].split(":")
    reader, writer = idle.pop() if idle else await asyncio.open_connection(host, int(port))
    writer.write(b"get %s\r\n" % key)
    session = [{"page": f"/item/{n}", "views": n} for n in range(200)]
    if (head := await reader.readline()).startswith(b"VALUE"):
        stored = await reader.readexactly(int(head.split()[3]) + len(b"\r\nEND\r\n"))
        session = json.loads(zlib.decompressobj().decompress(stored))
    session[0]["views"] = len(key)
    value = zlib.compress(json.dumps(session).encode())
    writer.write(b"set %s 0 0 %d\r\n%s\r\n" % (key, len(value), value))
    if await reader.readline() != b"STORED\r\n":
        raise ConnectionError("memcached did not store the session")
    idle.append((reader, writer))


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while True:
            path = (await reader.readuntil(b"\r\n\r\n")).split()[1]
            if path != b"/ready":
                await visit(path)
            writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok")
    except (asyncio.IncompleteReadError, OSError):
        writer.close()


async def main() -> None:
    address = os.environ["TAILBOUND_HOST_ADDRESS"], int(os.environ["PORT"])
    await (await asyncio.start_server(serve, *address, backlog=1024)).serve_forever()


asyncio.run(main())

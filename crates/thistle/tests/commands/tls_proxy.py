"""Takes TLS at 127.0.0.1:7443, and passes the bytes to the gateway at 127.0.0.10:7480."""

import asyncio
import ssl


async def copy(reader, writer):
    while data := await reader.read(65536):
        writer.write(data)
        await writer.drain()
    writer.close()


async def serve(reader, writer):
    from_gateway, to_gateway = await asyncio.open_connection("127.0.0.10", 7480)
    await asyncio.gather(copy(reader, to_gateway), copy(from_gateway, writer), return_exceptions=True)


async def main():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("cert.pem", "key.pem")
    server = await asyncio.start_server(serve, "127.0.0.1", 7443, ssl=context)
    print("ready", flush=True)
    await server.serve_forever()


asyncio.run(main())

#!/usr/bin/env bash
# Nodes restart when a rebuild is cut short, so the next may lose its first connection to one. It must try again.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; make_dirs before 1; catch_up 0 1 2
crash_together 0 1 2; start_and_listen 0 1
# This leads to node 1, but hangs up on its first caller.
python3 - $T/listening <<'EOF' &
import asyncio, sys

callers = 0

async def copy(reader, writer):
    try:
        while data := await reader.read(1 << 16):
            writer.write(data)
    except OSError:
        pass
    writer.close()

async def serve(reader, writer):
    global callers
    callers += 1
    if callers > 1:
        try:
            from_node, to_node = await asyncio.open_connection("127.0.0.1", 7401)
            await asyncio.gather(copy(reader, to_node), copy(from_node, writer))
        except OSError:
            pass
    writer.close()

async def main():
    server = await asyncio.start_server(serve, "127.0.0.1", 7411)
    open(sys.argv[1], "w").close()
    await server.serve_forever()

asyncio.run(main())
EOF
PIDS="$PIDS $!"
await "the proxy listens" test -e $T/listening
must_rebuild 0 0 $(sed s/:7401/:7411/ $T/name1)
has_dirs before1

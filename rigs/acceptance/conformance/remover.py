"""The Python client's part in HttpRemovalsTest."""

import sys

from tidewater import Tidewater

with Tidewater(sys.argv[1]) as client:
    queue = sys.argv[2]
    match sys.argv[3]:
        case "purge":
            print("removed", client.purge(queue))
        case "delete":
            print("removed", client.delete_dead(queue, type="t"))
        case _:
            client.enqueue("t", id="..", queue=queue)
            key = (client.look_up("..", queue=queue) or {})["key"]
            print("removed", int(client.cancel("..", queue=queue, key=key)))
            client.enqueue("t", id="..", queue=queue)
            print("removed", int(client.cancel("..", queue=queue, key=key)))
            print("removed", int(client.cancel("..", queue=queue)))
            print("removed", int(client.cancel("a/b?", queue=queue)))

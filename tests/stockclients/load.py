"""Usage: load.py ADDRESS KEY WORKER_COUNT

As load.mjs, with redis-py's default options.
"""

import os
import sys
import threading
import uuid

import redis

host, port = sys.argv[1].split(":")
client = redis.Redis(
    host,
    int(port),
    username=os.environ["QUORATE_USER"],
    password=os.environ["QUORATE_PASSWORD"],
    ssl=bool(os.environ["QUORATE_CA"]),
    ssl_ca_certs=os.environ["QUORATE_CA"] or None,
)
stopped = threading.Event()


def print_line(text):
    os.write(sys.stdout.fileno(), f"{text}\n".encode())


def run_worker(key):
    while not stopped.wait(0.01):
        try:
            client.execute_command("ADD", "sailings", key, 1, "ID", str(uuid.uuid4()))
            print_line("ok")
            client.execute_command("GET", "sailings", key)
        except redis.RedisError as error:
            print_line(f"error: {error}")


for index in range(int(sys.argv[3])):
    threading.Thread(target=run_worker, args=(f"{sys.argv[2]}/{index}",)).start()
sys.stdin.read()
stopped.set()

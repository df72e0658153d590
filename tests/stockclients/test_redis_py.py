import os
import unittest
import uuid

import redis


def convert_map(reply):
    """Accept the flat array of RESP2, which redis-py uses by default before version 8."""
    return reply if isinstance(reply, dict) else dict(zip(reply[::2], reply[1::2]))


class RedisPyTest(unittest.TestCase):
    def setUp(self):
        host, port = os.environ["QUORATE_ADDRESS"].split(":")
        self.client = redis.Redis(host, int(port), username=os.environ["QUORATE_USER"], password=os.environ["QUORATE_PASSWORD"])
        self.addCleanup(self.client.close)
        self.key = str(uuid.uuid4())

    def test_pipeline_with_a_repeated_id(self):
        pipeline = self.client.pipeline(transaction=False)
        for _ in range(2):
            pipeline.execute_command("ADD", "sailings", self.key, 5, "ID", self.key)
        first, second, row = map(convert_map, pipeline.execute_command("GET", "sailings", self.key).execute())
        self.assertEqual(first[b"position"], second[b"position"])
        self.assertEqual(second[b"results"], [5])
        self.assertEqual(row[b"value"], b"5")

    def test_multi_runs_nothing(self):
        with self.assertRaisesRegex(redis.ResponseError, "use TXN"):
            self.client.pipeline().execute_command("PUT", "bookings", self.key, "v" * 100_000).execute()
        self.assertIsNone(self.client.execute_command("GET", "bookings", self.key))

    def test_set_shows_put(self):
        with self.assertRaisesRegex(redis.ResponseError, "use PUT table key value"):
            self.client.set(self.key, "held")


if __name__ == "__main__":
    unittest.main()

"""Indexes the edits of a message in order. Run it as: python3 ordered_edits.py 127.0.0.1:7401"""

import sqlite3
import sys
from contextlib import closing

from tidewater import Job, Tidewater

DATABASE = "search.db"
tidewater = Tidewater(sys.argv[1])


def edited(message: str, body: str) -> None:
    tidewater.enqueue("index", body, queue="edits", order_key=message)


def index(job: Job) -> None:
    with closing(sqlite3.connect(DATABASE)) as db, db:
        db.execute(
            """
            INSERT INTO search_index VALUES (?, ?, ?)
            ON CONFLICT (message) DO UPDATE SET body = excluded.body, sequence = excluded.sequence
            WHERE search_index.sequence < excluded.sequence
            """,
            (job.order_key, job.text, job.sequence),
        )
    print("indexed", job.text, flush=True)


def work() -> None:
    tidewater.work({"index": index}, queue="edits").run_until_signalled()


with tidewater:
    with closing(sqlite3.connect(DATABASE)) as db:
        db.execute("CREATE TABLE IF NOT EXISTS search_index (message text PRIMARY KEY, body text, sequence bigint)")
    for body in ["first", "second", "third"]:
        edited("message-42", body)
    work()

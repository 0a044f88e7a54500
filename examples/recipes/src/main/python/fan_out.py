"""Delivers a post to each member, and says when all have it. Run it as: python3 fan_out.py 127.0.0.1:7401 POST"""

import json
import sys

from tidewater import Job, Tidewater

tidewater = Tidewater(sys.argv[1])


class Chat:
    """Stands in for your application."""

    def audience(self, post: str) -> list[str]:
        return ["ann", "bo", "cy"]

    def deliver(self, post: str, member: str) -> None:
        sys.stdout.write(f"{post} reached {member}\n")

    def delivered_to_all(self, post: str) -> None:
        print(post, "reached all", flush=True)


chat = Chat()


def publish(post: str) -> None:
    tidewater.enqueue("publish", queue="posts", tenant=post, id=f"publish/{post}")


def choose_audience(job: Job) -> None:
    job.then_enqueue("split", json.dumps(chat.audience(job.tenant)), queue="posts", tenant=job.tenant)


def split(job: Job) -> None:
    with tidewater.batch("finish", queue="posts", tenant=job.tenant, id=f"finish/{job.tenant}") as batch:
        for member in json.loads(job.text):
            batch.add("deliver", member, queue="posts", tenant=job.tenant)


def work() -> None:
    handlers = {
        "publish": choose_audience,
        "split": split,
        "deliver": lambda job: chat.deliver(job.tenant, job.text),
        "finish": lambda job: chat.delivered_to_all(job.tenant),
    }
    tidewater.work(handlers, queue="posts").run_until_signalled()


with tidewater:
    publish(sys.argv[2])
    work()

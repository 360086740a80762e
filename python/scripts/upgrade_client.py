"""A firm for check_rolling_upgrade.py, which runs it on each release's Python library.

It submits orders until its input closes, and reads the feed meanwhile. It prints each outcome, and
at the end the feed's payloads and its position, as JSON lines.
"""

import asyncio
import itertools
import json
import sys

from bilbrook import Credentials, FeedPosition, Gateway, Refusal, read_feed

ORDER_INTERVAL_S = 0.01


async def submit_orders(credentials: Credentials, prefix: str) -> int:
    """Returns the sequence number of the last acknowledged order."""
    input_end = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    last_sequence = 0
    async with Gateway(credentials) as gateway:
        for index in itertools.count():
            if input_end.done():
                break
            payload = f"{prefix} {index}"
            outcome = await gateway.submit(payload.encode())
            if isinstance(outcome, Refusal):
                print(json.dumps({"payload": payload, "reason": outcome.reason.name}), flush=True)
            else:
                last_sequence = outcome.sequence
                print(json.dumps({"payload": payload, "sequence": last_sequence}), flush=True)
            await asyncio.sleep(ORDER_INTERVAL_S)
    return last_sequence


async def run_firm(credentials: Credentials, prefix: str) -> None:
    sender = asyncio.create_task(submit_orders(credentials, prefix))
    payloads: list[str] = []
    async for delivery in read_feed(credentials, 1):
        payloads += [record.payload.decode() for record in delivery.records]
        if sender.done() and len(payloads) >= sender.result():
            print(json.dumps({"feed": payloads, "position": list(delivery.position)}))
            return


async def print_next_sequence(credentials: Credentials, position: FeedPosition) -> None:
    async for delivery in read_feed(credentials, position=position):
        if delivery.records:
            print(delivery.records[0].sequence)
            return


if __name__ == "__main__":
    firm = Credentials.load(sys.argv[1])
    if sys.argv[2] == "--position":
        asyncio.run(print_next_sequence(firm, FeedPosition(*json.loads(sys.argv[3]))))
    else:
        asyncio.run(run_firm(firm, sys.argv[2]))

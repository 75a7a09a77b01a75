"""A billing job: it bills only from rows that can never be lost, bills corrections, and can reproduce any bill.

Usage: python billing.py [URL]
"""

import sys
from collections import Counter
from dataclasses import dataclass

import tidewater

CHARGES = """
    SELECT meter_id, sum({sign} * energy_wh * cents_per_kwh)::BIGINT AS millicents
    FROM billed_readings r JOIN tariffs t ON ts >= valid_from AND ts < valid_until
    GROUP BY meter_id
"""


@dataclass(frozen=True)
class Bill:
    """Store all of it in one transaction. The next bill starts from its cuts and its exact totals."""

    readings: str
    tariffs: str
    total_millicents: Counter[int]
    lines: list[dict[str, int]]


def make_bill(client: tidewater.Client, readings: str, tariffs: str, last: Bill | None = None) -> Bill:
    """Bills what has changed between the last bill's cuts and these."""
    parts: list[tuple[str, list[str]]] = [("r._sign", [last.readings] if last else [])]
    if last and last.tariffs != tariffs:
        # A tariff that came late, or was deleted, changes the price of earlier readings too.
        # A changed reading under a changed tariff is then in two parts, so the third takes it out once.
        parts += [("t._sign", [last.tariffs]), ("-r._sign * t._sign", [last.readings, last.tariffs])]
    before = last.total_millicents if last else Counter()
    total = before.copy()
    for sign, since in parts:
        for row in client.query(
            CHARGES.format(sign=sign), since=since, at=[readings, tariffs], changes=True
        ).to_dicts():
            total[row["meter_id"]] += row["millicents"]

    # Only totals are rounded, so a meter's bills add up to its rounded total.
    lines = [
        {"meter_id": meter, "cents": cents(total[meter]) - cents(before[meter])}
        for meter in sorted(total)
        if total[meter] != before[meter]
    ]
    return Bill(readings, tariffs, total, lines)


def cents(millicents: int) -> int:
    return (millicents + 500) // 1000


def durable_cut(client: tidewater.Client, table: str) -> str:
    durable = client.watermarks(table)["durable"]
    if durable["token"] is None:
        sys.exit(f"Some partitions cannot prove their position now: {durable['behind']}")
    return str(durable["token"])


def reading(meter_id: int, day: int, energy_wh: int, version: int = 1) -> dict[str, object]:
    return {"meter_id": meter_id, "ts": f"2027-01-{day}T12:00:00", "energy_wh": energy_wh, "version": version}


def main(url: str = "http://127.0.0.1:7401") -> None:
    with tidewater.Client(url) as client:
        client.query("""
            CREATE TABLE IF NOT EXISTS billed_readings
            (meter_id BIGINT, ts TIMESTAMP, energy_wh BIGINT, version INT, PRIMARY KEY (meter_id, ts))
            WITH (time = 'ts', key = 'meter_id', version = 'version')
        """)
        client.query("""
            CREATE TABLE IF NOT EXISTS tariffs (valid_from TIMESTAMP, valid_until TIMESTAMP, cents_per_kwh INT)
        """)
        tariff = {"valid_from": "2027-01-01", "valid_until": "2027-02-01", "cents_per_kwh": 30}
        pricing = client.producer("tariffs", "pricing")
        if pricing.next_sequence == 0:  # A second copy of the tariff would double every bill.
            pricing.write([tariff])
        pricing.flush("durable")
        producer = client.producer("billed_readings", "head-end-1")

        # A durable acknowledgment means that the rows are in Iceberg, so the head-end may drop its own copy.
        producer.write([reading(1, 15, 500), reading(2, 15, 500)], "durable")

        # The durable watermarks are cuts. Keep them with the bill.
        bill = make_bill(client, durable_cut(client, "billed_readings"), durable_cut(client, "tariffs"))
        print("The bill:", bill.lines)

        # The next bill reads the changes since that cut. It charges for the late reading, nothing for the one that was
        # sent again, and gives back what the corrected one was too high by.
        producer.write([reading(1, 20, 700), reading(1, 15, 500), reading(2, 15, 400, version=2)], "durable")
        next_bill = make_bill(client, durable_cut(client, "billed_readings"), durable_cut(client, "tariffs"), bill)
        print("The next bill:", next_bill.lines)
        print("The first bill again:", make_bill(client, bill.readings, bill.tariffs).lines)


if __name__ == "__main__":
    main(*sys.argv[1:])

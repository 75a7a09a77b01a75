"""A billing job: it bills only from rows that can never be lost, bills corrections, and can reproduce any bill.

Usage: python billing.py [URL]
"""

import sys

import tidewater

TOTALS = """
    SELECT meter_id, sum(r._sign * energy_wh * cents_per_kwh / 1000)::BIGINT AS cents
    FROM billed_readings r JOIN tariffs ON ts >= valid_from AND ts < valid_until
    GROUP BY meter_id ORDER BY meter_id
"""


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
        tariffs, billed = durable_cut(client, "tariffs"), durable_cut(client, "billed_readings")
        bill = client.query(TOTALS, at=[billed, tariffs], changes=True)
        print("The bill:", bill.to_dicts())

        # The next bill reads the changes since that cut. It charges for the late reading, nothing for the one that was
        # sent again, and gives back what the corrected one was too high by.
        producer.write([reading(1, 20, 700), reading(1, 15, 500), reading(2, 15, 400, version=2)], "durable")
        latest = durable_cut(client, "billed_readings")
        print("The next bill:", client.query(TOTALS, since=billed, at=[latest, tariffs], changes=True).to_dicts())
        print("The first bill again:", client.query(TOTALS, at=bill.cut, changes=True).to_dicts())


if __name__ == "__main__":
    main(*sys.argv[1:])

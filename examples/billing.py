"""A billing job: it bills only from rows that can never be lost, and can reproduce any bill later.

Usage: python billing.py [URL]
"""

import sys

import tidewater

TOTALS = """
    SELECT meter_id, sum(energy_wh)::BIGINT AS wh FROM billed_readings
    WHERE ts >= $1::TIMESTAMP AND ts < $2::TIMESTAMP GROUP BY meter_id ORDER BY meter_id
"""
JANUARY = ["2027-01-01", "2027-02-01"]


def main(url: str = "http://127.0.0.1:7401") -> None:
    with tidewater.Client(url) as client:
        client.query("""
            CREATE TABLE IF NOT EXISTS billed_readings
            (meter_id BIGINT NOT NULL, ts TIMESTAMP NOT NULL, energy_wh BIGINT)
            WITH (time = 'ts', key = 'meter_id')
        """)
        producer = client.producer("billed_readings", "head-end-1")

        # A durable acknowledgment means that the rows are in Iceberg, so the head-end may drop its own copy.
        producer.write(
            [{"meter_id": meter, "ts": "2027-01-15T12:00:00", "energy_wh": 500} for meter in (1, 2)], "durable"
        )

        # The durable watermark is a cut. Keep it with the bill.
        durable = client.watermarks("billed_readings")["durable"]
        if durable["token"] is None:
            sys.exit(f"Some partitions cannot prove their position now: {durable['behind']}")
        bill = client.query(TOTALS, JANUARY, at=durable["token"])
        print("The bill:", bill.to_dicts())

        # A late reading changes today's totals, but not what the bill's cut holds.
        late = producer.write([{"meter_id": 1, "ts": "2027-01-20T12:00:00", "energy_wh": 70}])
        print("With the late reading:", client.query(TOTALS, JANUARY, after=late).to_dicts())
        print("The bill again:", client.query(TOTALS, JANUARY, at=bill.cut).to_dicts())


if __name__ == "__main__":
    main(*sys.argv[1:])

"""A dashboard: it sees what it just wrote, and keeps answering while a partition is down.

Usage: python dashboard.py [URL]
"""

import datetime
import sys

import tidewater

SETUP = [
    """CREATE TABLE IF NOT EXISTS feeder_readings (feeder_id INTEGER, ts TIMESTAMP NOT NULL, energy_wh BIGINT)
       WITH (time = 'ts')""",
    """CREATE MATERIALIZED VIEW IF NOT EXISTS feeder_load AS
       SELECT date_trunc('minute', ts) AS minute, feeder_id, sum(energy_wh) AS wh FROM feeder_readings GROUP BY 1, 2""",
]
RECENT_LOAD = (
    "SELECT minute, wh FROM feeder_load WHERE feeder_id = $1 AND minute >= now() - INTERVAL 30 MINUTE ORDER BY minute"
)


def main(url: str = "http://127.0.0.1:7401") -> None:
    with tidewater.Client(url) as client:
        for statement in SETUP:
            client.query(statement)
        producer = client.producer("feeder_readings", "control-room")
        for energy_wh in (100, 250):
            ack = producer.write([{"feeder_id": 7, "ts": datetime.datetime.now(datetime.UTC), "energy_wh": energy_wh}])

            # With the token, the view includes this write even if the view's own stage has not reached it.
            result = client.query(RECENT_LOAD, [7], after=ack, stale_ok=True)
            print(f"Feeder 7, last 30 minutes: {sum(row['wh'] for row in result.to_dicts())} Wh")
            for table, partition in result.behind:
                print(f"  (partition {partition} of {table} is behind)")


if __name__ == "__main__":
    main(*sys.argv[1:])

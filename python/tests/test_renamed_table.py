"""A producer stays with its table through a rename."""

from decimal import Decimal


def test_decimals_are_written_after_a_rename(client, table):
    client.query(f"CREATE TABLE {table} (total TEXT) WITH (partitions = 1)")
    producer = client.producer(table, "bills")
    client.query(f"ALTER TABLE {table} ADD COLUMN tax DECIMAL(10,2)")
    client.query(f"ALTER TABLE {table} RENAME TO {table}_new")

    producer.write([{"total": Decimal("2.50"), "tax": Decimal("0.25")}])

    assert client.query(f"FROM {table}_new").to_dicts() == [{"total": "2.50", "tax": Decimal("0.25")}]

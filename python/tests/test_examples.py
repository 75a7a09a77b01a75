"""The README's commands, the guides' code and the worked examples, run as they are printed."""

import os
import random
import re
import runpy
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest
from conftest import ROOT


def blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.DOTALL | re.MULTILINE)


@pytest.fixture
def run(cluster, client):
    """Runs a program where the test cluster is the default one, starting without the guides' table."""
    folder = cluster.directory.parent
    if not (folder / "bin").exists():
        (folder / "bin").symlink_to(ROOT / "bin")
    client.query("DROP TABLE IF EXISTS readings")

    def run_text(*command: str) -> str:
        addressed = [
            part.replace("http://127.0.0.1:7401", cluster.urls[0]).replace("http://127.0.0.1:7405", cluster.urls[1])
            for part in command
        ]
        done = subprocess.run(
            addressed,
            cwd=folder,
            env={**os.environ, "PYTHONPATH": str(ROOT / "python/src")},
            capture_output=True,
            text=True,
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    return run_text


def test_the_readme_gets_a_row_to_durable(run):
    (walk,) = [block for block in blocks("README.md", "sh") if "INSERT" in block]

    printed = run("bash", "-euo", "pipefail", "-c", walk)

    assert re.search(r"42 +1250", printed)
    assert "durable" in printed


def test_the_tutorial_prints_the_tables_that_it_shows(run):
    printed = run("bash", "-euo", "pipefail", "-c", "".join(blocks("docs/tutorial.md", "sh")))

    shown = blocks("docs/tutorial.md", "text")
    assert shown and re.search(".*".join(map(re.escape, shown)), printed, re.DOTALL), printed


def test_the_guides_statements_run(run, client):
    for page in ("sql", "views-and-search", "operating", "recovery"):
        statements = re.findall(r"(.+?);[^\n]*", "".join(blocks(f"docs/{page}.md", "sql")), re.DOTALL)

        assert statements
        for statement in statements:
            client.query(statement)


def test_the_http_guide(run, client):
    client.query("CREATE TABLE readings (meter_id BIGINT, ts TIMESTAMP, energy_wh BIGINT)")

    printed = run("bash", "-e", "-c", "".join(blocks("docs/http.md", "sh")))

    assert '"rows":1,"duplicate":false' in printed
    # The call waits only 2 s for the store. HttpApiTest shows that the fence then becomes durable.
    assert re.search(
        r'\{"state":"not_written","fence":"(durable|replicated)","next_sequence":1,"generation":1}', printed
    )
    assert '"rows":[[1]]' in printed


def test_the_python_guide(run):
    assert run(sys.executable, "-c", blocks("docs/python-client.md", "python")[0]) == "[{'wh': Decimal('420')}]\n"


def test_the_billing_example(run, cluster):
    bill, with_late, again = (
        line.split(": ", 1)[1]
        for line in run(sys.executable, str(ROOT / "examples/billing.py"), cluster.urls[0]).splitlines()
    )

    assert bill == again == "[{'meter_id': 1, 'cents': 15}, {'meter_id': 2, 'cents': 15}]"
    assert with_late == "[{'meter_id': 1, 'cents': 21}, {'meter_id': 2, 'cents': -3}]"


def test_bills_add_up_to_the_rounded_total_however_late_readings_and_tariffs_come(cluster, client):
    billing = runpy.run_path(str(ROOT / "examples/billing.py"))
    tables = ("billed_readings", "tariffs")
    billing["main"](cluster.urls[0])
    for table in tables:
        client.query(f"DELETE FROM {table} WHERE true")
    draw = random.Random(1)
    readings, prices, billed, bill = {}, {}, Counter(), None

    for version, priced_day in enumerate([10, None, 11, 10, None], start=3):
        for _ in range(6):
            readings[draw.randrange(3), draw.choice([10, 11])] = draw.randrange(1000)
        rows = ", ".join(f"({meter}, '2027-01-{day}', {wh}, {version})" for (meter, day), wh in readings.items())
        client.query(f"INSERT INTO billed_readings VALUES {rows}")
        if priced_day:
            prices[priced_day] = draw.randrange(20, 40)
            client.query(f"DELETE FROM tariffs WHERE day(valid_from) = {priced_day}")
            tariff = f"('2027-01-{priced_day}', '2027-01-{priced_day + 1}', {prices[priced_day]})"
            client.query(f"INSERT INTO tariffs VALUES {tariff}")

        cuts = [client.query(f"SELECT count(*) FROM {table}").cut for table in tables]
        bill = billing["make_bill"](client, *cuts, bill)

        billed.update({line["meter_id"]: line["cents"] for line in bill.lines})
        for meter in range(3):
            due = sum(wh * prices.get(day, 0) for (own, day), wh in readings.items() if own == meter)
            assert abs(billed[meter] * 1000 - due) <= 500
    for table in tables:
        client.query(f"DROP TABLE {table}")


def test_the_dashboard_example(run, cluster):
    assert re.findall(r"(\d+) Wh", run(sys.executable, str(ROOT / "examples/dashboard.py"), cluster.urls[0])) == [
        "100",
        "350",
    ]


def test_the_example_alerts_use_metrics_that_exist(run, cluster):
    served = run("curl", "-sS", f"{cluster.urls[0]}/metrics")

    alerts = (ROOT / "deploy/alerts.yml").read_text()
    used = {name.removesuffix("_bucket") for name in re.findall(r"tidewater_\w+", alerts)}

    assert used and all(f"# TYPE {name} " in served for name in used)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_link_between_pages_leads_somewhere():
    pages = [ROOT / "README.md", ROOT / "CHANGELOG.md", *(ROOT / "docs").rglob("*.md")]
    links = [(page, link) for page in pages for link in re.findall(r"\]\(([^):]+)\)", page.read_text())]

    assert links
    assert [(page.name, link) for page, link in links if not leads_somewhere(page, link)] == []

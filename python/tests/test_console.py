"""The console, in a real browser."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pyarrow
import pytest
import urllib3
from browsing import open_console, paste, run, wait_for_text
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

from tidewater import TidewaterError

# The pixels, as fractions of the chart's width and height, that have the first series' colour.
FIRST_SERIES_PIXELS = """
    const canvas = document.querySelector(`#${arguments[0]} canvas`);
    const { data, width } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    const found = [];
    for (let at = 0; at < data.length; at += 4) {
      if (data[at] === 0x14 && data[at + 1] === 0x80 && data[at + 2] === 0x9e && data[at + 3] === 255) {
        found.push([((at / 4) % width) / width, Math.floor(at / 4 / width) / canvas.height]);
      }
    }
    return found;
"""

RECORD_LABELS = """
    const fillText = CanvasRenderingContext2D.prototype.fillText;
    window.labels = [];
    CanvasRenderingContext2D.prototype.fillText = function (text, ...place) {
      if (this.canvas.closest("#chart")) labels.push(text);
      fillText.call(this, text, ...place);
    };
"""

RECORD_OVERHANGS = """
    const fillText = CanvasRenderingContext2D.prototype.fillText;
    window.overhangs = [];
    CanvasRenderingContext2D.prototype.fillText = function (text, ...place) {
      const end = this.getTransform().f + this.measureText(text).width;
      if (text.includes("WWW")) overhangs.push(end - this.canvas.height);
      fillText.call(this, text, ...place);
    };
"""

REFUSE_A_STATEMENT = """
    const send = window.fetch;
    const hasRun = arguments[0];
    window.fetch = async (path, request) => {
      if (path !== "/v1/sql" || !request.body.includes("INSERT")) return send(path, request);
      if (hasRun) await send(path, request);
      return send(path, { ...request, body: '{"unknown": 1}' });
    };
"""

SEND_STATEMENTS_TWICE = """
    const send = window.fetch;
    window.fetch = async (path, request) => {
      if (path === "/v1/sql") {
        window.sent = { body: request.body, headers: request.headers };
        await send(path, request);
      }
      return send(path, request);
    };
"""

FAKE_STATEMENTS = """
    const send = window.fetch;
    window.listed = arguments[0];
    window.cancelled = [];
    window.fetch = async (path, request) => {
      if (path === "/console/data/queries") return Response.json({ queries: listed, may_cancel: true });
      if (path === "/v1/sql") cancelled.push(JSON.parse(request.body).sql);
      return send(path, request);
    };
"""

HOLD_PROGRESS = """
    const send = window.fetch;
    window.fetch = (path, request) => (path === "/v1/progress" ? new Promise(() => {}) : send(path, request));
"""


@pytest.fixture(scope="module")
def one_browser(cluster):
    with open_console(cluster.urls[0]) as started:
        started.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "America/New_York"})
        yield started


@pytest.fixture
def browser(one_browser):
    one_browser.execute_script("addEventListener('pagehide', () => sessionStorage.clear())")
    one_browser.refresh()
    return one_browser


@contextmanager
def frozen(cluster, *node_ids: str):
    for node_id in node_ids:
        cluster.kill(node_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for node_id in node_ids:
            cluster.kill(node_id, signal.SIGCONT)


@contextmanager
def frozen_store(cluster):
    os.kill(cluster.record["store"]["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(cluster.record["store"]["pid"], signal.SIGCONT)


def text_of(browser, element_id: str) -> str:
    return browser.find_element(By.ID, element_id).text


def choose(browser, table: str) -> None:
    wait_for_text(browser, "table", table)
    Select(browser.find_element(By.ID, "table")).select_by_value(table)


def legend(browser) -> list[str]:
    return [label.text for label in browser.find_elements(By.CSS_SELECTOR, "#chart .u-label")][1:]


def chart_labels(browser, sql: str) -> list[str]:
    browser.execute_script(RECORD_LABELS)
    run(browser, sql)
    return WebDriverWait(browser, 60).until(lambda _: browser.execute_script("return labels"))


def name_lines_by(browser, column: str) -> None:
    browser.find_element(By.XPATH, f"//*[@id='chart']//label[.='{column}']").click()


def test_stages_nodes_and_a_token_are_shown(browser, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT)")
    client.query(f"CREATE MATERIALIZED VIEW {table}_n AS SELECT id, count(*) AS n FROM {table} GROUP BY id")
    ack = client.producer(table).write([{"id": 1}], "durable")

    wait_for_text(browser, "summary", "3 of 3 nodes up")
    choose(browser, table)
    wait_for_text(browser, "stages", f"view:{table}_n")
    browser.find_element(By.ID, "token").send_keys(ack.token)
    wait_for_text(browser, "token-progress", "durable ✓")
    browser.find_element(By.ID, "token").send_keys("x")
    wait_for_text(browser, "token-progress", "damaged")
    last_two = client.query("SELECT sql FROM system.queries ORDER BY started_at DESC LIMIT 2").to_dicts()
    assert last_two[1]["sql"].startswith("CREATE MATERIALIZED VIEW")


def test_the_last_hour_shows_an_outage_s_lag_and_the_writes_latency(browser, cluster, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 1)")
    producer = client.producer(table)

    def hour_has_both(_) -> bool:
        producer.write([{"id": 1}])
        hour = urllib3.request("POST", f"{cluster.urls[2]}/console/data/trends", json={}).json()
        return max(hour["lag"].get("durable", [0])[:2]) > 3e6 and max(hour["latency"]["write"][:2]) > 0

    cluster.set_store_faults(down=True)
    try:
        WebDriverWait(browser, 90).until(hour_has_both)
    finally:
        cluster.set_store_faults()
    browser.refresh()

    wait_for_text(browser, "latency", "short read")
    assert min(y for _, y in browser.execute_script(FIRST_SERIES_PIXELS, "lag")) < 0.4
    assert browser.execute_script(FIRST_SERIES_PIXELS, "latency")


def test_a_running_statement_of_another_node_is_listed_as_text_and_can_be_cancelled(browser, cluster):
    sql = 'SELECT count(*) AS "<img src=x>" FROM range(100000000000) AS t(i) WHERE hash(i) = 7'
    with ThreadPoolExecutor() as threads:
        body = {"sql": sql, "timeout_ms": 60_000}
        answer = threads.submit(urllib3.request, "POST", f"{cluster.urls[1]}/v1/sql", json=body, timeout=90)
        wait_for_text(browser, "queries", "<img src=x>")
        browser.execute_script('document.querySelector("#queries button").click()')

        assert "cancelled" in answer.result().json()["error"]["message"]
    wait_for_text(browser, "queries", "cancelled")
    assert not browser.find_elements(By.CSS_SELECTOR, "#queries img, #queries button")


def test_results_keep_their_digits_and_stay_text(browser):
    run(
        browser,
        "SELECT '<img src=x>' || i AS \"<b>name</b>\", 9007199254740993 + i AS big FROM range(3) AS t(i) ORDER BY i",
    )

    wait_for_text(browser, "result", "<img src=x>0 9007199254740993")
    assert not browser.find_elements(By.CSS_SELECTOR, "main img, main b")
    assert legend(browser) == ["big"]

    run(browser, "SELECT [9007199254740993], {'price': [1234567890123456.789::DECIMAL(38, 3)]}")
    wait_for_text(browser, "result", '[9007199254740993] {"price":[1234567890123456.789]}')

    run(browser, "SELEC 1")
    wait_for_text(browser, "query-error", "SELEC")


def test_a_late_error_shows_its_message(browser):
    run(browser, "SELECT CASE WHEN i < 3000000 THEN '1' ELSE 'late' || i END::INTEGER FROM range(3000001) AS t(i)")

    wait_for_text(browser, "query-error", "late3000000")
    assert not text_of(browser, "result")


def test_a_write_is_repeated_only_when_asked(browser, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT)")
    paste(browser, "sql", f"INSERT INTO {table} VALUES (1)")

    ActionChains(browser).double_click(browser.find_element(By.ID, "run")).perform()
    wait_for_text(browser, "query-status", "1 written")
    browser.find_element(By.ID, "run").click()
    wait_for_text(browser, "repeat", "has just been run")
    assert client.query(f"FROM {table}").arrow.num_rows == 1

    browser.find_element(By.ID, "run-again").click()
    wait_for_text(browser, "query-status", "1 written")
    assert client.query(f"FROM {table}").arrow.num_rows == 2


def test_bars_keep_their_whole_labels(browser):
    labels = chart_labels(browser, "SELECT 1000 + i AS id, 1000000 + i AS n FROM range(60) AS t(i) ORDER BY i")

    assert {str(1000 + number) for number in range(60)} | {"1,000,000"} <= set(labels)


def test_lines_are_in_utc_with_one_for_each_group_and_break_at_gaps(browser):
    # New York's clocks skip an hour of this night.
    sql = """SELECT TIMESTAMP '2027-03-14' + i * INTERVAL 1 HOUR AS ts, feeder, i + feeder AS wh
        FROM range(8) AS t(i), range(2) AS u(feeder) WHERE i <> 5 ORDER BY ALL"""

    labels = chart_labels(browser, sql)

    assert {"00:00", "02:00", "07:00"} <= set(labels) and "08:00" not in labels
    name_lines_by(browser, "feeder")
    assert legend(browser) == ["wh, feeder 0", "wh, feeder 1"]
    points = browser.execute_script(
        """return import("/console/series.js").then(({ seriesOf }) =>
             [...seriesOf([{ type: "DATE" }, { name: "n" }], arguments[0]).series[0].points.values()])""",
        [[f"2027-01-0{day}", value] for day, value in [(1, 1), (2, None), (3, 3), (4, 4), (7, 7)]],
    )
    assert points == [1, None, 3, 4, None, 7]


def test_nodes_that_hang_are_not_shown_as_well(browser, cluster, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 3)")
    choose(browser, table)
    wait_for_text(browser, "stages", "caught up")

    with frozen(cluster, "n2", "n3"):
        wait_for_text(browser, "behind", "durable: 3 of 3 partitions behind; partition")
        wait_for_text(browser, "summary", "1 of 3 nodes up")
        assert "null" not in text_of(browser, "nodes")
    wait_for_text(browser, "summary", "3 of 3 nodes up")

    with frozen(cluster, "n1"):
        run(browser, f"INSERT INTO {table} VALUES (1)")
        wait_for_text(browser, "trouble", "This node does not answer. It is n1. Try n2 n3")
        assert browser.find_element(By.LINK_TEXT, "n2").get_attribute("href") == f"{cluster.urls[1]}/"
        assert not text_of(browser, "summary") + text_of(browser, "stages")
        browser.find_element(By.ID, "cancel").click()
        wait_for_text(browser, "query-status", "Outcome unknown")
    cluster.restore()


def test_a_durable_token_stays_so_through_a_failover_in_a_store_outage(browser, cluster, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 3)")
    for number in range(20):
        client.wait(client.producer(table, f"p{number}").write([{"id": 1}]), "replicated")
    cut = client.query(f"FROM {table}").cut
    client.wait(cut, "durable")
    leaders = client.query(f"SELECT leader FROM system.partitions WHERE table_name = '{table}'").to_dicts()

    cluster.set_store_faults(down=True)
    try:
        cluster.kill(max(row["leader"] for row in leaders))
        choose(browser, table)
        WebDriverWait(browser, 60).until(lambda _: "2 of 3 nodes up" in text_of(browser, "summary"))
        wait_for_text(browser, "behind", "durable: ")
        browser.find_element(By.ID, "token").send_keys(cut)
        wait_for_text(browser, "token-progress", "durable ✓")
    finally:
        cluster.set_store_faults()
        cluster.restore()


def test_a_statement_that_the_browser_sends_twice_runs_once(browser, cluster, client, table):
    """The browser does so when a connection breaks. Behind a balancer, the copy may reach another node."""
    client.query(f"CREATE TABLE {table} (id BIGINT)")
    browser.execute_script(SEND_STATEMENTS_TWICE)

    run(browser, f"INSERT INTO {table} VALUES (1)")

    wait_for_text(browser, "query-status", "Outcome unknown")
    sent = browser.execute_script("return sent")
    copy = urllib3.request("POST", f"{cluster.urls[1]}/v1/sql", body=sent["body"], headers=sent["headers"])
    assert copy.json()["error"]["outcome"] == "unknown"
    assert client.query(f"FROM {table}").arrow.num_rows == 1


@pytest.mark.parametrize("has_run", [False, True])
def test_a_refusal_of_the_second_copy_says_nothing_of_the_first(browser, client, table, has_run):
    client.query(f"CREATE TABLE {table} (id BIGINT)")
    browser.execute_script(REFUSE_A_STATEMENT, has_run)

    run(browser, f"INSERT INTO {table} VALUES (1)")

    wait_for_text(browser, "query-error", "unknown")
    assert text_of(browser, "query-status").startswith("Outcome unknown") == has_run
    assert client.query(f"FROM {table}").arrow.num_rows == has_run


def test_a_json_value_is_shown_however_it_is_spelled(browser):
    run(browser, """SELECT ('[' || chr(10) || '{"error":"a\\",]"}, nan, -inf, {"b":1e3,} ,]')::JSON AS j""")

    wait_for_text(browser, "query-status", "1 row")
    assert "nan" in text_of(browser, "result")


def test_a_new_token_never_shows_the_old_one_s_progress(browser, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT)")
    browser.find_element(By.ID, "token").send_keys(client.producer(table).write([{"id": 1}], "durable").token)
    wait_for_text(browser, "token-progress", "durable ✓")
    browser.execute_script(HOLD_PROGRESS)

    run(browser, f"INSERT INTO {table} VALUES (2)")

    wait_for_text(browser, "query-status", "1 written")
    assert not text_of(browser, "token-progress")


def test_a_node_that_cannot_prove_its_leads_does_not_claim_that_nothing_lags(browser, cluster, client, table):
    def lag_is_unknown(_) -> bool:
        metrics = urllib3.request("GET", f"{cluster.urls[0]}/metrics").data
        return b'tidewater_stage_lag_seconds{stage="durable"} NaN' in metrics

    client.query(f"CREATE TABLE {table} (id BIGINT)")
    client.producer(table).write([{"id": 1}])
    WebDriverWait(browser, 30).until_not(lag_is_unknown)
    with frozen(cluster, "n2", "n3"):
        WebDriverWait(browser, 30).until(lag_is_unknown)
    WebDriverWait(browser, 60).until_not(lag_is_unknown)
    wait_for_text(browser, "summary", "3 of 3 nodes up")


def test_the_busiest_table_and_producer_are_named(browser, cluster, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 3)")
    client.producer(table, "quiet").write([{"id": 1}] * 200)
    client.producer(table, "<b>loud</b>").write(pyarrow.table({"id": range(300_000)}))

    found = client.query(
        "FROM system.producers WHERE table_name = $1 ORDER BY rows_per_second DESC", [table]
    ).to_dicts()
    assert [row["producer"] for row in found] == ["<b>loud</b>", "quiet"]
    written = client.query(f"SELECT _partition AS number FROM {table} WHERE id = 2").to_dicts()
    assert found[0]["partition_id"] == written[0]["number"]
    assert 10_000 < found[0]["rows_per_second"] <= 300_000
    wait_for_text(browser, "producer-load", f"rows/s share\n<b>loud</b> {table} admin")
    wait_for_text(browser, "table-load", f"rows/s share\n{table}")
    metrics = "".join(urllib3.request("GET", f"{url}/metrics").data.decode() for url in cluster.urls)
    assert sum(map(float, re.findall(rf'table_rows_total{{table="{table}"}} (\S+)', metrics))) == 300_200


def test_an_outage_of_the_store_is_shown_whichever_table_is_chosen(browser, cluster, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 3)")
    client.query(f"CREATE TABLE {table}_idle (id BIGINT) WITH (partitions = 1)")
    choose(browser, f"{table}_idle")
    cluster.set_store_faults(down=True)
    try:
        with pytest.raises(TidewaterError):
            client.wait(client.producer(table).write([{"id": 1}]), "durable", timeout=1)
        wait_for_text(browser, "warnings", "The object store is down")
        wait_for_text(browser, "failure-count", "failing")
        wait_for_text(browser, "failures", table)
    finally:
        cluster.set_store_faults()
    WebDriverWait(browser, 60).until(lambda _: "store" not in text_of(browser, "warnings"))


def test_nodes_at_their_limit_are_named(browser):
    wait_for_text(browser, "nodes", "%")
    shown = browser.execute_script(
        """return import("/console/nodes.js").then(({ showNodes }) => {
             showNodes([{ node_id: "a", state: "up", leaders: 1, cpu_percent: 97, refusals_per_second: 0 },
                        { node_id: "b", state: "up", leaders: 1, cpu_percent: 20, refusals_per_second: 0.4 }]);
             return document.querySelector("#warnings").textContent;
           })"""
    )
    assert shown == "The CPU is at its limit on a. Requests are being refused by b."


def test_followers_come_last_and_a_delete_is_listed_once(browser, cluster, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 1)")
    client.query(f"INSERT INTO {table} VALUES (1)")
    delete = f"DELETE FROM {table} WHERE id = 1"
    cluster.set_store_faults(latency_ms=100)
    try:
        client.query(delete)
    finally:
        cluster.set_store_faults()
    listed = client.query("SELECT part_of FROM system.queries WHERE sql = $1", [delete]).to_dicts()
    assert len(listed) > listed.count({"part_of": None}) == 1
    wait_for_text(browser, "queries", delete)
    assert text_of(browser, "queries").count(delete) == 1

    rounds = client.follow(f"FROM {table}", since=client.query(f"FROM {table}").cut)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(next, rounds)
        try:
            wait_for_text(browser, "followers", "Following new rows: 1")
        finally:
            client.query(f"INSERT INTO {table} VALUES (2)")
        waiting.result()


def test_a_reload_keeps_the_table_and_the_statement(browser, client, table):
    client.query(f"CREATE TABLE zz_{table} (id BIGINT) WITH (partitions = 1)")
    choose(browser, f"zz_{table}")
    run(browser, "SELECT 'label ' || n AS label, nullif(n, 0) AS n FROM range(61) r(n) ORDER BY r.n")
    wait_for_text(browser, "chart", "at most 60 labels")
    assert browser.find_element(By.CSS_SELECTOR, "#result .null").value_of_css_property("text-align") == "right"

    browser.refresh()

    wait_for_text(browser, "summary", "nodes up")
    assert "range(61)" in browser.find_element(By.ID, "sql").get_attribute("value")
    assert Select(browser.find_element(By.ID, "table")).first_selected_option.text == f"zz_{table}"


def test_ample_headroom_does_not_claim_that_nothing_fills(browser):
    shown = browser.execute_script(
        """return import("/console/nodes.js").then(({ showNodes }) => {
             showNodes([{ node_id: "n1", state: "up", leaders: 1, backlog_bytes: 9, budget_bytes: 1e12,
                          drain_bytes_per_second: 0, headroom_seconds: 86400 }]);
             return document.querySelector("#nodes td:last-child").textContent;
           })"""
    )
    assert shown == "over 24 h"


def test_runs_of_readings_narrower_than_a_pixel_are_drawn(browser):
    chart_labels(
        browser,
        """SELECT TIMESTAMP '2027-01-05' + day * INTERVAL 1 DAY + i * INTERVAL 1 SECOND AS ts, if(i = 1, 900, 5) AS wh
        FROM range(2) AS t(day), range(3) AS u(i) ORDER BY 1""",
    )

    corners = {(x > 0.5, y > 0.4) for x, y in browser.execute_script(FIRST_SERIES_PIXELS, "chart")}
    assert len(corners) == 4


@pytest.mark.parametrize("count", [2, 30])
def test_a_repeated_time_changes_no_line_and_both_its_readings_are_drawn(browser, count):
    chart_labels(
        browser,
        f"""SELECT TIMESTAMP '2027-01-05' + i * INTERVAL 1 MINUTE AS ts, wh, 230 + i AS volts
        FROM (SELECT i, i AS wh FROM range({count}) AS t(i) UNION ALL SELECT 1, 9000) ORDER BY ALL""",
    )

    assert legend(browser) == ["wh", "volts"]
    assert min(y for _, y in browser.execute_script(FIRST_SERIES_PIXELS, "chart")) < 0.3
    assert "no place" not in text_of(browser, "chart")


def test_a_repeated_row_keeps_the_lines_of_its_groups(browser):
    chart_labels(
        browser,
        """SELECT TIMESTAMP '2027-01-05' + i * INTERVAL 1 MINUTE AS ts, feeder, wh, 230 AS volts FROM (
          SELECT i, feeder, 10 * i + feeder AS wh FROM range(9) AS t(i), range(2) AS u(feeder)
          UNION ALL SELECT 1, 1, 500
        ) ORDER BY ALL""",
    )

    name_lines_by(browser, "feeder")
    assert legend(browser) == ["wh, feeder 0", "volts, feeder 0", "wh, feeder 1", "volts, feeder 1"]


def test_no_line_runs_across_meters(browser):
    def draws_between_the_times(_=None) -> bool:
        return any(0.3 < x < 0.7 for x, _ in browser.execute_script(FIRST_SERIES_PIXELS, "chart"))

    sql = """SELECT TIMESTAMP '2027-01-05 12:00' + to_minutes(m) AS ts, {} AS meter, wh
        FROM (VALUES (0, 7, 420), (0, 8, 600), (15, 7, 430)) AS t(m, id, wh) ORDER BY ALL"""
    chart_labels(browser, sql.format("id"))
    assert not draws_between_the_times()

    name_lines_by(browser, "meter")
    assert legend(browser) == ["wh, meter 7", "wh, meter 8"]
    WebDriverWait(browser, 60).until(draws_between_the_times)

    chart_labels(browser, sql.format("'m' || id"))
    assert legend(browser) == ["wh, meter m7", "wh, meter m8"]


def test_rows_of_one_time_get_an_axis_around_it(browser):
    labels = chart_labels(browser, "SELECT TIMESTAMP '2027-01-05 12:00' AS ts, i FROM range(20) AS t(i)")

    assert {label for label in labels if label.count("-") == 2} == {"2027-01-05"}


def test_a_chart_says_what_it_leaves_out(browser):
    run(browser, "SELECT i, i AS v FROM range(20001) AS t(i)")
    wait_for_text(browser, "query-status", "20001 rows")
    assert "at most 20,000 rows" in text_of(browser, "chart")

    run(browser, "FROM (VALUES ('a', 1::DOUBLE), ('b', 'inf'::DOUBLE))")
    wait_for_text(browser, "chart", "NaN and infinity")


def test_a_cancel_button_stays_with_its_statement_under_the_pointer(browser):
    redraw = """window.listed = arguments[0];
        return import("/console/queries.js").then(({ refreshQueries }) => refreshQueries())"""
    first, second = (
        {"query_id": name, "sql": name, "state": "running", "active": True, "elapsed_ms": 1}
        | {"node_id": "n1", "principal": "admin"}
        for name in ("first", "second")
    )
    browser.execute_script(FAKE_STATEMENTS, [first, second])
    wait_for_text(browser, "queries", "admin second")
    buttons = browser.find_elements(By.CSS_SELECTOR, "#queries button")
    ActionChains(browser).move_to_element(buttons[0]).perform()

    ended = [second, first | {"state": "finished", "active": False}]
    browser.execute_script(redraw, ended)
    ActionChains(browser).click().perform()
    assert browser.execute_script("return cancelled") == []

    ActionChains(browser).move_to_element(browser.find_element(By.ID, "run")).perform()
    browser.execute_script("arguments[0].focus()", buttons[1])
    browser.execute_script(redraw, ended)
    ActionChains(browser).send_keys(" ").perform()
    assert browser.execute_script("return cancelled") == ["CANCEL QUERY 'second'"]


def test_a_cancelled_change_is_not_listed_as_failed(browser, cluster, client, table):
    running = f"SELECT query_id FROM system.queries WHERE sql LIKE 'CREATE TABLE {table}%' AND elapsed_ms > 100"
    with ThreadPoolExecutor() as threads, frozen_store(cluster):
        body = {"sql": f"CREATE TABLE {table} (id BIGINT)", "timeout_ms": 60_000}
        threads.submit(urllib3.request, "POST", f"{cluster.urls[1]}/v1/sql", json=body, timeout=90)
        (found,) = WebDriverWait(browser, 60, 0.1).until(lambda _: client.query(running).to_dicts())
        client.query(f"CANCEL QUERY '{found['query_id']}'")

    row = """return [...document.querySelectorAll("#queries tr")]
        .find((row) => row.lastChild.textContent.startsWith(arguments[0]) && row.textContent.includes(": "))
        ?.cells[1].textContent"""
    state = WebDriverWait(browser, 60).until(lambda _: browser.execute_script(row, f"CREATE TABLE {table}"))
    assert state == "outcome unknown"


def test_an_erase_s_token_waits_for_erased(browser, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 1)")
    client.query(f"INSERT INTO {table} VALUES (1)")

    run(browser, f"ERASE FROM {table}")

    wait_for_text(browser, "token-progress", "durable")
    assert "erased: waiting" in text_of(browser, "token-progress")


def test_a_delete_of_no_rows_is_as_durable_as_it_says(browser, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 1)")
    client.query(f"INSERT INTO {table} VALUES (1)")

    run(browser, f"DELETE FROM {table} WHERE id = 2")

    wait_for_text(browser, "token-progress", "durable")
    assert text_of(browser, "query-status").endswith("durable")
    assert "durable: waiting" not in text_of(browser, "token-progress")


def test_nothing_of_a_write_passes_for_the_next_statement_s(browser, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 1)")
    run(browser, f"INSERT INTO {table} SELECT 1")
    wait_for_text(browser, "query-status", "1 written")
    token = browser.find_element(By.ID, "token").get_property("value")
    browser.find_element(By.ID, "run").click()
    wait_for_text(browser, "repeat", "has just been run")

    browser.find_element(By.ID, "sql").send_keys(" WHERE false")
    assert not text_of(browser, "repeat")
    browser.find_element(By.ID, "run").click()

    WebDriverWait(browser, 60).until(lambda _: text_of(browser, "query-status").startswith(("0 written", "Done")))
    assert browser.find_element(By.ID, "token").get_property("value") != token


def test_a_chart_draws_every_row_or_says_how_many_it_lacks(browser):
    peaks = browser.execute_script(
        """return import("/console/series.js").then(({ seriesOf }) =>
             [...seriesOf([{ type: "TIMESTAMP" }, { name: "v" }], arguments[0]).series[0].points.values()])""",
        [[f"2027-01-05T10:00:0{time}", v] for time, v in [("0.0001", 5), ("0.0006", 900), ("0.0009", 7), ("1", 1)]],
    )
    assert [value for value in peaks if value is not None] == [5, 900, 7, 1]

    labels = chart_labels(browser, "SELECT 1800000000000000000 + i AS id, i AS v FROM range(100) AS t(i)")
    assert "1,800,000,000,000,000,050" in labels or "1,800,000,000,000,000,040" in labels

    run(browser, "SELECT CASE WHEN i > 1 THEN i END AS id, i AS v FROM range(100) AS t(i)")
    wait_for_text(browser, "chart", "no place for 2 of the 100 rows")


@pytest.mark.parametrize(
    ("select", "label"),
    [
        ("90000000000000000 + i // 3 AS id, i % 3 AS g, i AS v", "90,000,000,000,000,000"),
        ("i, 100000000000000000 + i AS v", "100,000,000,000,000,060"),
        ("i, i * 1e-20::DOUBLE AS v", "6E-19"),
        ("i, i * 1e300::DOUBLE AS v", "6E301"),
    ],
)
def test_very_large_and_small_numbers_get_an_axis(browser, select, label):
    assert label in chart_labels(browser, f"SELECT {select} FROM range(70) AS t(i)")


def test_wide_letters_have_room(browser):
    browser.execute_script(RECORD_OVERHANGS)

    chart_labels(browser, "SELECT i || 'WWWWWMMMMMWWWWW' AS name, i FROM range(20) AS t(i)")

    assert max(browser.execute_script("return overhangs")) <= 0

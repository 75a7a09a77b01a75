"""A cluster from `up --secure`, through the clients that people use."""

import json
import stat
import subprocess
from functools import partial
from pathlib import Path

import psycopg
import pytest
import urllib3
from browsing import open_console, paste, run, wait_for_text
from conftest import ROOT, Cluster, free_ports
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import ForbiddenError
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from tidewater import Client, TidewaterError


class SecureCluster(Cluster):
    @property
    def urls(self) -> list[str]:
        return [url.replace("http:", "https:") for url in super().urls]

    @property
    def ca_file(self) -> Path:
        return self.directory / "conf/ca.pem"

    def new_key(self, *arguments: str) -> str:
        return self.run("key create", *arguments).strip()

    def client(self, key: str | None) -> Client:
        return Client(self.urls, key=key, ca_file=self.ca_file, timeout=120)


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    started = SecureCluster(tmp_path_factory.mktemp("secure") / ".tidewater")
    try:
        started.run("up", "--secure", "--port", str(free_ports()))
        yield started
    finally:
        started.run("down")


@pytest.fixture
def table(secure, table):
    secure.run("sql", f"CREATE TABLE {table} (id BIGINT) WITH (partitions = 3)")
    return table


def code_of(call) -> str:
    with pytest.raises(TidewaterError) as refusal:
        call()
    return refusal.value.code


def test_keys_are_made_used_and_revoked(secure, table):
    key = secure.new_key("meters", "--write", table, "--read", table)
    key_id = key.split("_")[1]
    assert key_id in secure.run("key list")

    with secure.client(key) as client:
        ack = client.producer(table, "gateway").write([{"id": 1}], "durable")
        assert client.query(f"FROM {table}", after=ack).to_dicts() == [{"id": 1}]
        assert code_of(lambda: client.query(f"DROP TABLE {table}")) == "FORBIDDEN"
        secure.run("key revoke", key_id)
        assert code_of(lambda: client.query("SELECT 1")) == "UNAUTHENTICATED"
    assert key_id not in secure.run("key list")


def test_the_certificate_is_renewed_only_while_the_nodes_are_down(secure):
    renewal = ("up", "--secure", "--unset", "tls.certificate_file")
    before = secure.ca_file.read_text()
    with pytest.raises(AssertionError, match="run 'down' first"):
        secure.run(*renewal)
    assert secure.ca_file.read_text() == before

    secure.run("down")
    secure.run(*renewal)
    assert secure.ca_file.read_text() != before
    assert "42" in secure.run("sql", "SELECT 6 * 7")


def sign_in(browser, pasted: str) -> None:
    wait_for_text(browser, "sign-in", "needs an API key")
    paste(browser, "key", pasted)
    browser.find_element(By.CSS_SELECTOR, "#sign-in button").click()
    wait_for_text(browser, "sign-out", "Sign out")


def test_the_console_recovers_from_a_badly_pasted_key_and_signs_out(secure):
    key = (secure.directory / "conf/admin.key").read_text().strip()
    with open_console(secure.urls[0]) as browser:
        sign_in(browser, key[:9] + "\u2026")
        sign_in(browser, f"\u201c{key}\u201d\u200b ")
        wait_for_text(browser, "summary", "3 of 3 nodes up")
        browser.find_element(By.ID, "sign-out").click()
        wait_for_text(browser, "sign-in", "needs an API key")
        assert browser.execute_script("return sessionStorage.length") == 0


def test_undo_brings_back_nothing_after_a_sign_out(secure):
    key = (secure.directory / "conf/admin.key").read_text().strip()
    values = 'return ["key", "sql", "token"].map((id) => document.getElementById(id).value)'
    with open_console(secure.urls[0]) as browser:
        blank = browser.execute_script(values)
        wait_for_text(browser, "sign-in", "needs an API key")
        browser.find_element(By.ID, "key").send_keys(key, Keys.ENTER)
        wait_for_text(browser, "sign-out", "Sign out")
        for field in ("sql", "token"):
            browser.find_element(By.ID, field).send_keys("a secret")
        browser.find_element(By.ID, "sign-out").click()

        for keys in [(Keys.CONTROL, "z")] * 4 + [(Keys.CONTROL, Keys.SHIFT, "z")] * 4:
            for field in ("key", "sql", "token"):
                browser.find_element(By.ID, field).send_keys(*keys)
                assert browser.execute_script(values) == blank


def test_other_users_can_enter_no_folder_with_rows(secure, tmp_path):
    backup = ["backup", tmp_path, "--config", secure.directory / "conf/n1.properties"]
    for _ in range(2):
        tmp_path.chmod(0o755)
        subprocess.run([ROOT / "bin/tidewater", *backup], check=True)
        assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700
    for name in (".", "logs", "store", "n1", "n1/log", "n1/engine/spill"):
        assert stat.S_IMODE((secure.directory / name).stat().st_mode) == 0o700, name


def test_the_console_keeps_nothing_of_one_key_for_the_next(secure, table):
    shown = 'return document.body.innerText + document.getElementById("sql").value'
    with open_console(secure.urls[0]) as browser:
        key = secure.new_key("leaver", "--read", table)
        sign_in(browser, key)
        run(browser, "SELECT 'a secret'")
        wait_for_text(browser, "result", "a secret")
        secure.run("key revoke", key.split("_")[1])
        wait_for_text(browser, "trouble", "not valid")
        assert "a secret" not in browser.execute_script(shown) and table not in browser.execute_script(shown)
        sign_in(browser, secure.new_key("successor", "--write", table))
        assert "a secret" not in browser.execute_script(shown)
        wait_for_text(browser, "stages", "This key may read no table")

        run(browser, "SELECT 'a secret'")
        wait_for_text(browser, "result", "a secret")
        # In the same turn as the click, so no node can have had a part in it.
        assert "a secret" not in browser.execute_script(f'document.getElementById("sign-out").click(); {shown}')


def test_a_client_needs_tls_the_authority_and_a_key(secure):
    key = (secure.directory / "conf/admin.key").read_text().strip()
    plain = secure.urls[0].replace("https:", "http:")
    for client, reason in [
        (secure.client(None), "needs an API key"),
        (Client(secure.urls, key=key), "certificate verify failed"),
        (Client(plain, key=key), "takes only TLS"),
    ]:
        with client, pytest.raises(TidewaterError, match=reason):
            client.query("SELECT 1")

    curl = [
        "curl",
        "-sS",
        "--cacert",
        secure.ca_file,
        "-H",
        "@-",
        f"{secure.urls[0]}/v1/sql",
        "-d",
        '{"sql": "SELECT 7"}',
    ]
    answer = subprocess.run(curl, input=f"Authorization: Bearer {key}", capture_output=True, text=True, check=True)
    assert json.loads(answer.stdout)["rows"] == [[7]]


def test_the_native_client_loads_a_file_by_url(secure, table, tmp_path):
    (tmp_path / "key").write_text(secure.new_key("loader", "--write", table))
    (tmp_path / "rows.csv").write_text("id\n1\n2\n")
    load = [ROOT / "bin/tidewater", "load", table, tmp_path / "rows.csv", "--url", secure.urls[1]]
    load += ["--key-file", tmp_path / "key"]

    assert "TLS failed" in subprocess.run(load, capture_output=True, text=True).stderr
    for _ in range(2):
        subprocess.run([*load, "--ca-file", secure.ca_file, "--level", "durable"], check=True)

    with secure.client(secure.new_key("analyst", "--read", "*")) as client:
        assert client.query(f"FROM {table} ORDER BY id").to_dicts() == [{"id": 1}, {"id": 2}]


def test_the_iceberg_catalog_shows_only_what_a_key_may_read(secure, table, monkeypatch):
    # The catalog's HTTP library lets these override the file that it is given.
    for variable in ("REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"):
        monkeypatch.delenv(variable, raising=False)
    secure.run("sql", f"CREATE TABLE {table}_hidden (id BIGINT) WITH (partitions = 1)")
    catalog = load_catalog(
        "secure",
        type="rest",
        uri=f"{secure.urls[2]}/iceberg",
        token=secure.new_key("spark", "--read", table),
        ssl={"cabundle": str(secure.ca_file)},
    )

    assert catalog.list_tables("default") == [("default", table)]
    assert catalog.load_table(f"default.{table}").schema().find_field("id")
    with pytest.raises(ForbiddenError):
        catalog.load_table(f"default.{table}_hidden")


def test_postgres_clients_log_in_with_a_key_over_tls(secure, table):
    key = secure.new_key("grafana", "--read", table)
    host, port = secure.record["nodes"][1]["postgres"].split(":")
    address = f"host={host} port={port} user=anyone dbname=tidewater"
    verified = f"{address} sslmode=verify-full sslrootcert={secure.ca_file}"

    with pytest.raises(psycopg.OperationalError, match="needs TLS"):
        psycopg.connect(f"{address} sslmode=disable", password=key)
    with pytest.raises(psycopg.OperationalError, match="not a valid API key"):
        psycopg.connect(verified, password=key + "0")
    with psycopg.connect(verified, password=key, autocommit=True) as connection:
        assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (0,)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(f"INSERT INTO {table} VALUES (1)")
        with pytest.raises(psycopg.errors.InsufficientPrivilege), connection.cursor().copy(f"COPY {table} FROM STDIN"):
            pass
        secure.run("key revoke", key.split("_")[1])
        with pytest.raises(psycopg.OperationalError, match="revoked"):
            connection.execute("SELECT 1")


def test_secrets_stay_in_files_that_only_the_owner_reads(secure, table):
    key = secure.new_key("meters", "--admin", "*")
    plan = json.loads((secure.directory / "conf/plan.json").read_text())
    secrets = [
        key.split("_")[2],
        plan["secret_key"],
        plan["settings"]["auth.admin_key"],
        plan["settings"]["cluster.secret"],
    ]
    with secure.client(key) as client:
        client.producer(table).write([{"id": 1}], "durable")
        names = ("nodes", "tables", "columns", "queries", "watermarks", "files")
        shown = [str(client.query(f"FROM system.{name}").to_dicts()).encode() for name in names]
    shown += [
        Path(f"/proc/{process['pid']}/cmdline").read_bytes()
        for process in [*secure.record["nodes"], secure.record["store"]]
    ]
    for folder in ("logs", "store", "n1/control"):
        files = [path for path in (secure.directory / folder).rglob("*") if path.is_file()]
        assert files
        shown += [path.read_bytes() for path in files]

    assert not [text[:80] for text in shown for secret in secrets if secret.encode() in text]
    for name in (".", "cluster.json", "conf/plan.json", "conf/n1.properties", "conf/node.key", "conf/admin.key"):
        assert not (secure.directory / name).stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), name


@pytest.fixture
def dashboard(secure, table):
    """A key on three views of a table whose other names and values all have the word secret."""
    script = [
        f"CREATE TABLE secret_{table} (id BIGINT, name TEXT, secret_note TEXT)",
        f"INSERT INTO secret_{table} VALUES (1, '1', 'secret'), (1, '1', 'secret'), (2, 'secret', 'secret')",
        f"CREATE VIEW secret_{table}_inner AS FROM secret_{table}",
        f"CREATE VIEW {table}_plain AS SELECT DISTINCT name FROM secret_{table}_inner WHERE md5(id::TEXT) <> md5('2')",
        f"CREATE MATERIALIZED VIEW {table}_large AS SELECT name FROM secret_{table} GROUP BY 1 HAVING count(*) > 1",
        f"CREATE MATERIALIZED VIEW {table}_some AS SELECT name FROM secret_{table} WHERE id % 2 = 1 GROUP BY 1",
        f"CREATE VIEW {table}_failing AS SELECT secret_note::INT AS n FROM secret_{table}",
    ]
    secure.run("sql", ";".join(script))
    return secure.new_key("dashboard", "--read", ",".join(f"{table}_{view}" for view in (*SEALED, "failing")))


OVERFLOW_ON_A_LONG_NAME = ("length(name)::INT * 1000000000 > 0", "length(name) * 4000000000000000000 > 0")
SEALED = ("plain", "large", "some")


def test_a_right_on_a_view_gives_its_rows_and_nothing_else(secure, table, dashboard):
    with secure.client((secure.directory / "conf/admin.key").read_text().strip()) as admin:
        cut = admin.query(f"FROM secret_{table}").cut
    with secure.client(dashboard) as client:
        for view in (f"{table}_{name}" for name in SEALED):
            for where in "true", "name = '1'", "name = 1", "name::INT = 1", *OVERFLOW_ON_A_LONG_NAME:
                for sql in f"FROM {view} WHERE {where}", f"FROM {view} GROUP BY ALL HAVING {where} ORDER BY 1":
                    assert client.query(f"SELECT name {sql}").to_dicts() == [{"name": "1"}], sql
            assert client.query(f"FROM {view}").cut == client.query("SELECT 1").cut
            assert client.query(f"DESCRIBE {view}").to_dicts()[0]["column_name"] == "name"
            for sql in f"EXPLAIN FROM {view}", f"SHOW CREATE VIEW {view}", f"FROM {view}, secret_{table}":
                assert code_of(partial(client.query, sql)) == "FORBIDDEN", sql
            for option in "at", "since":
                assert code_of(partial(client.query, f"FROM {view}", **{option: cut})) == "FORBIDDEN"
        assert code_of(lambda: client.query(f"FROM secret_{table}_inner")) == "FORBIDDEN"
        assert code_of(lambda: client.wait(cut, "durable")) == "FORBIDDEN"
        for sql in f"FROM {table}_failing", f"SELECT note FROM {table}_plain", f"SELECT _position FROM {table}_plain":
            with pytest.raises(TidewaterError) as failure:
                client.query(sql)
            assert "secret" not in str(failure.value)
        assert len(client.query("FROM system.tables").to_dicts()) == 4
        system = ("tables", "columns", "queries", "partitions", "watermarks", "files", "failures", "producers")
        for sql in "SHOW TABLES", "SHOW CREATE ALL", *(f"FROM system.{name}" for name in system):
            assert "secret" not in str(client.query(sql).to_dicts()), sql

        http = urllib3.PoolManager(ca_certs=secure.ca_file, headers={"Authorization": f"Bearer {dashboard}"})
        for path in "/metrics", "/iceberg/v1/namespaces/default/tables":
            answers = [http.request("GET", url + path) for url in secure.urls]
            assert all(answer.status == 200 and b"secret_" not in answer.data for answer in answers), path

        secure.run("sql", f"CREATE OR REPLACE VIEW {table}_plain AS FROM secret_{table}")
        assert code_of(lambda: client.query(f"FROM {table}_plain")) == "FORBIDDEN"
    assert f"{table}_large" in secure.run("key list")


def test_a_right_on_a_view_works_in_a_transaction_on_the_postgres_port(secure, table, dashboard):
    address = secure.record["nodes"][0]["postgres"]
    with psycopg.connect(f"postgresql://tidewater:{dashboard}@{address}/tidewater?sslmode=require") as port:
        for view in SEALED:
            assert port.execute(f"SELECT * FROM {table}_{view} WHERE name::int = %s", [1]).fetchall() == [("1",)]
            secure.run("sql", f"INSERT INTO secret_{table} VALUES (3, '3', 'secret'), (3, '3', 'secret')")
            assert port.execute(f"SELECT count(*) FROM {table}_{view}").fetchall() == [(1,)]
        assert port.execute("SHOW tidewater.cut").fetchall() == [("",)]
        listed = port.execute(
            "SELECT * FROM information_schema.columns JOIN information_schema.tables USING (table_name)"
        )
        assert len(rows := listed.fetchall()) == 4
        assert "secret" not in str(rows)
        port.commit()
        port.execute("SET tidewater.at = 'durable'")
        with pytest.raises(psycopg.Error) as failure:
            port.execute(f"SELECT * FROM {table}_plain")
        assert "secret" not in str(failure.value)


VIEWS = {
    "north": "SELECT id, debt, ts, name FROM secret_@ WHERE ts < now() AND upper(trim(region)) = 'NORTH'",
    "joined": "SELECT c.id, debt, ts, name FROM secret_@ c JOIN secret_@_consents USING (id)",
    "layered": "FROM secret_@_inner",
    "converting": "SELECT id, debt, ts, name::INT AS name FROM secret_@"
    " WHERE id NOT IN (SELECT id + 10 FROM secret_@_consents)",
}
FAILING = "timezone('No/Where', TIMESTAMPTZ '2026-01-01')"


@pytest.fixture
def customers(secure, table):
    """The views show the customers 0 to 9 of 20, whose names are numbers."""
    script = [
        "CREATE TABLE secret_@ (id BIGINT, region TEXT, debt BIGINT, ts TIMESTAMP, name TEXT) WITH (key = 'id')",
        "INSERT INTO secret_@ SELECT i, if(i < 10, 'north', 'south'), 100 * i,"
        " TIMESTAMP '2020-01-01' + i * INTERVAL 1 DAY, if(i < 10, i::TEXT, 'secret') FROM range(20) r(i)",
        "CREATE TABLE secret_@_consents AS SELECT i AS id FROM range(10) r(i)",
        "CREATE VIEW secret_@_inner AS " + VIEWS["joined"],
        *(f"CREATE VIEW @_{name} AS {select}" for name, select in VIEWS.items()),
    ]
    secure.run("sql", ";".join(script).replace("@", table))
    views = ",".join(f"{table}_{name}" for name in VIEWS)
    return secure.new_key(f"reader_{table}", "--read", f"{views},{table}", "--write", f"secret_{table}")


def connect(secure, key, **options):
    address = secure.record["nodes"][0]["postgres"]
    return psycopg.connect(f"postgresql://tidewater:{key}@{address}/tidewater?sslmode=require", **options)


@pytest.mark.parametrize("view", VIEWS)
def test_no_expression_of_the_reader_meets_a_hidden_row(secure, table, customers, view):
    failing = (
        f"ts = {FAILING}",
        "ts = error('x')",
        "ts > '2020-13-45'::TEXT::TIMESTAMP",
        "ts BETWEEN TIMESTAMP '2020-01-01' AND TIMESTAMP '9999-12-31' + INTERVAL 9 DAY AND name::INT > 0",
        "name::INT > 0",
        "name IN ('7', '8')",
        "name = '7'",
        "length(name) * 4000000000000000000 > 0",
    )
    with secure.client(customers) as client:

        def outcome(customer, condition):
            try:
                sql = f"FROM {table}_{view} WHERE id = {customer} AND debt > 0 AND {condition}"
                return client.query(sql).to_dicts()
            except TidewaterError as failure:
                return failure.code

        for condition in failing:
            assert outcome(15, condition) == outcome(99, condition), condition


def test_expected_failure_a_view_that_fails_by_itself_tells_of_a_hidden_row(secure, table, customers):
    """A known issue: the reader's filters choose the rows that the view's own conditions meet."""
    views = {f"{table}_failing": "name::INT < 10", f"{table}_trying": "TRY(name::INT < 10)"}
    for view, condition in views.items():
        secure.run("sql", f"CREATE VIEW {view} AS SELECT id, debt FROM secret_{table} WHERE {condition}")
    with secure.client(secure.new_key(f"prober_{table}", "--read", ",".join(views))) as client:

        def fails(view, debt):
            try:
                return client.query(f"FROM {view} WHERE id = 15 AND debt > {debt}").to_dicts() != []
            except TidewaterError:
                return True

        assert [[fails(view, debt) for debt in (1499, 1500)] for view in views] == [[True, False], [False, False]]


def test_comparisons_with_values_give_what_they_give_on_the_table(secure, table, customers):
    conditions = {
        "id IN (3, 4, 15)": [3, 4],
        "v.id > 7": [8, 9],
        "5 > id AND debt >= 300": [3, 4],
        "id < 2.5": [0, 1, 2],
        "id = 1 OR id = 2": [1, 2],
        "name = '7'": [7],
        "ts >= date_trunc('day', TIMESTAMP '2020-01-09 17:00')": [8, 9],
        "ts BETWEEN '2020-01-02' AND '2020-01-03 00:00:00.000001'": [1, 2],
        "ts < '2020-01-02' AND ts > TIMESTAMP '0001-01-01' - INTERVAL '9 days'": [0],
    }
    with secure.client(customers) as client, connect(secure, customers) as port:
        for condition, ids in conditions.items():
            sql = f"SELECT id FROM {table}_north v WHERE {condition} ORDER BY 1"
            assert [row["id"] for row in client.query(sql).to_dicts()] == ids, condition
            assert [row[0] for row in port.execute(sql)] == ids, condition


def test_a_pipeline_does_not_miss_its_own_row(secure, table, customers):
    with connect(secure, customers, autocommit=True) as port, pytest.raises(psycopg.Error) as refusal, port.pipeline():
        port.execute(f"INSERT INTO secret_{table} VALUES (%s, 'north', 1, '2020-01-01', '1')", [50])
        port.execute(f"SELECT count(*) FROM {table}_north")
    assert refusal.value.sqlstate == "0A000"


def test_the_cut_of_an_earlier_query_is_not_shown(secure, table, customers):
    with connect(secure, customers, autocommit=True) as port:
        port.execute(f"SELECT count(*) FROM {table}")
        assert port.execute("SHOW tidewater.cut").fetchall() != [("",)]
        port.execute(f"SELECT count(*) FROM {table}, {table}_north")
        assert port.execute("SHOW tidewater.cut").fetchall() == [("",)]


def test_a_transaction_notices_a_change_behind_the_view(secure, table, customers):
    with connect(secure, customers) as port:
        assert port.execute(f"SELECT count(*) FROM {table}_layered").fetchall() == [(10,)]
        secure.run("sql", f"CREATE OR REPLACE VIEW secret_{table}_inner AS FROM secret_{table}")
        with pytest.raises(psycopg.errors.SerializationFailure) as failure:
            port.execute(f"SELECT count(*) FROM {table}_layered")
        assert "secret" not in str(failure.value)


def test_describing_a_read_takes_no_cut(secure, table, customers):
    with secure.client(customers) as client:
        cut = client.query(f"FROM {table}").cut
        assert code_of(lambda: client.query(f"DESCRIBE FROM {table}_north", at=cut)) == "FORBIDDEN"


def test_the_definitions_make_everything_again(secure, table):
    script = [
        f"CREATE TABLE {table}_z (id BIGINT PRIMARY KEY, v BIGINT, doc JSONB, \"A note\" TEXT) WITH (version = 'v')",
        f'CREATE SEARCH INDEX {table}_i ON {table}_z ("A note")',
        f"CREATE MATERIALIZED VIEW {table}_m AS SELECT v, count(*) AS n FROM {table}_z GROUP BY 1",
        f"ALTER TABLE {table}_z RENAME COLUMN v TO w",
        f"CREATE VIEW {table}_b AS SELECT n / 2 AS half FROM {table}_m\n/* dialect: postgres */",
        f"CREATE VIEW {table}_a AS SELECT ';' AS s FROM {table}_b, {table} -- the end\n",
    ]
    secure.run("sql", ";".join(script))
    key = secure.new_key("copier", "--read", f"{table},{table}_z")
    printed = secure.run("definitions", "--key", key)
    everything = secure.run("definitions")
    secure.run("sql", f"DROP VIEW {table}_a; DROP VIEW {table}_b; DROP TABLE {table}_z CASCADE; DROP TABLE {table}")

    secure.run("sql", printed)

    assert printed.count("CREATE ") == 6
    assert secure.run("definitions") == everything


def test_the_definitions_go_on_past_views_that_cannot_be_made(secure, table):
    script = [
        f"CREATE TABLE {table}_a (x INT)",
        f"CREATE VIEW {table}_b AS SELECT x,\r'two\nlines' AS s FROM {table}_a",
        f"CREATE MATERIALIZED VIEW {table}_m AS SELECT count(*) n FROM {table}_a WHERE COLUMNS(*) IS NOT NULL",
        f"CREATE VIEW {table}_n AS FROM {table}_m",
        f"CREATE VIEW {table}_z AS FROM {table}_a",
        f"ALTER TABLE {table}_a RENAME COLUMN x TO y",
        f"ALTER TABLE {table}_a ADD COLUMN e INT",
    ]
    secure.run("sql", ";".join(script))
    printed = secure.run("definitions", "--key", secure.new_key("mover", "--read", f"{table}_a"))
    secure.run("sql", f"DROP TABLE {table}_a CASCADE")

    secure.run("sql", printed)

    assert all(f"-- Left out: {table}_{name}." in printed for name in "bmn")
    assert "y" in secure.run("sql", f"DESCRIBE {table}_z")
    secure.run("sql", f"DROP TABLE {table}_a CASCADE")

"""The console, in a real browser."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

QUIET = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@pytest.fixture
def browser(cluster):
    chromium, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not (chromium and driver):
        assert not os.environ.get("CI"), "CI must have chromium and chromedriver"
        pytest.skip("chromium and chromedriver are not on the PATH")
    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    for argument in QUIET + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as started:
        started.get(cluster.urls[0])
        yield started


def wait_for_text(browser, element_id: str, text: str) -> None:
    WebDriverWait(browser, 60, ignored_exceptions=[StaleElementReferenceException]).until(
        lambda _: text in browser.find_element(By.ID, element_id).text
    )


def run(browser, sql: str) -> None:
    editor = browser.find_element(By.ID, "sql")
    editor.clear()
    editor.send_keys(sql)
    browser.find_element(By.CSS_SELECTOR, "#query button").click()


def test_stages_nodes_and_a_token_are_shown(browser, client, table):
    client.query(f"CREATE TABLE {table} (id BIGINT)")
    client.query(f"CREATE MATERIALIZED VIEW {table}_n AS SELECT id, count(*) AS n FROM {table} GROUP BY id")
    ack = client.producer(table).write([{"id": 1}], "durable")

    wait_for_text(browser, "summary", "3 of 3 nodes up")
    wait_for_text(browser, "table", table)
    Select(browser.find_element(By.ID, "table")).select_by_value(table)
    wait_for_text(browser, "stages", f"view:{table}_n")
    browser.find_element(By.ID, "token").send_keys(ack.token)
    wait_for_text(browser, "token-progress", "durable ✓")
    browser.find_element(By.ID, "token").send_keys("x")
    wait_for_text(browser, "token-progress", "damaged")


def test_results_keep_their_digits_and_stay_text(browser):
    run(
        browser,
        "SELECT '<img src=x>' || i AS \"<b>name</b>\", 9007199254740993 + i AS big FROM range(3) AS t(i) ORDER BY i",
    )

    wait_for_text(browser, "result", "<img src=x>0 9007199254740993")
    assert not browser.find_elements(By.CSS_SELECTOR, "main img, main b")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#chart rect")) == 4

    run(browser, "SELEC 1")
    wait_for_text(browser, "query-error", "SELEC")

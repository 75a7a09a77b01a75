"""Drives the console in a real browser."""

import os
import shutil
from contextlib import contextmanager

import pytest
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import WebDriverWait

QUIET = [
    "--headless",
    "--window-size=1400,1100",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@contextmanager
def open_console(url: str):
    chromium, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not (chromium and driver):
        assert not os.environ.get("CI"), "CI must have chromium and chromedriver"
        pytest.skip("chromium and chromedriver are not on the PATH")
    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    options.accept_insecure_certs = True
    for argument in QUIET + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as started:
        started.get(url)
        yield started


def wait_for_text(browser, element_id: str, text: str) -> None:
    WebDriverWait(browser, 60, ignored_exceptions=[StaleElementReferenceException]).until(
        lambda _: text in browser.find_element(By.ID, element_id).text
    )


def paste(browser, element_id: str, text: str) -> None:
    browser.execute_script("document.getElementById(arguments[0]).value = arguments[1]", element_id, text)


def run(browser, sql: str) -> None:
    paste(browser, "sql", sql)
    browser.find_element(By.ID, "run").click()

"""Uses the console in headless Chromium. Takes the viewer's link and the operator's."""

import os
import shutil
import sys

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

ODD_NAME = "<img src=x onerror=alert(1)>/é"


def open_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 "disable-dev-shm-usage", "window-size=1500,1300"]:
        options.add_argument("--" + flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


class Page:
    def __init__(self, browser):
        self.browser = browser

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def text(self, selector):
        return self.browser.execute_script(
            "return document.querySelector(arguments[0])?.textContent ?? ''", selector)

    def wait(self, holds, what):
        patience = WebDriverWait(self.browser, 30, 0.1, [StaleElementReferenceException])
        patience.until(lambda _: holds(), what)

    def shows(self, selector, text):
        self.wait(lambda: text in self.text(selector), f"{selector} never showed {text}")

    def click(self, selector):
        """The page's parts are fetched apart, and a refresh may replace one under the pointer."""
        self.wait(lambda: self.find(selector).click() is None, f"{selector} was never there")


def sign_in(page, link):
    address, token = link.split("#token=")
    page.browser.get(address)
    page.wait(page.find("#sign-in").is_displayed, "no sign-in form")
    page.find("#sign-in input").send_keys("abc\n")
    page.shows("#sign-in-error", "not this cluster's")
    page.browser.get_log("browser")
    page.find("#sign-in input").send_keys(token + "\n")
    page.shows("#range", "1–50 of 12,000")
    assert not page.find("#kill").is_enabled()


def browse_accounts(page):
    page.click("#accounts th[data-key=name] button")
    page.shows("#accounts tbody tr", ODD_NAME)
    page.click("#accounts tbody tr")
    page.shows("#account-name", ODD_NAME)
    assert not page.browser.find_elements(By.CSS_SELECTOR, "main img, dialog img, td b")
    page.click("#account-dialog [data-closes]")
    page.click("#next")
    page.shows("#range", "51–100")
    page.find("#search").send_keys("a11998")
    page.shows("#range", "1–1 of 1")
    page.click("#accounts tbody tr")
    page.shows("#positions", "1,000")
    page.shows("#holders", "gateway:1")


def use_kill_switch(page, link):
    page.browser.get("about:blank")
    page.browser.get(link)
    page.shows("#clock", "operator")
    assert "token" not in page.browser.current_url
    page.click("#kill")
    Select(page.find("[name=scope]")).select_by_value("desk")
    page.find("[name=target]").send_keys("futures")
    page.click("[name=cancel]")
    page.find("[name=who]").send_keys("tester")
    page.find("[name=why]").send_keys("<b>drill</b>\n")
    page.shows("#kill-result", "in force everywhere")
    page.click("#kill-dialog [data-closes]")
    page.shows("#actions", "<b>drill</b>")
    Select(page.find("#flag")).select_by_value("killed")
    page.shows("#range", "of 4,000")
    page.shows("#notices", "Kill switch on for desk futures, cancelling its orders")
    page.click("#notices button")
    page.find("[name=why]").send_keys("drill over\n")
    page.shows("#accounts caption:not([hidden])", "No account matches")


def main(viewer_link, operator_link):
    with open_browser() as browser:
        page = Page(browser)
        sign_in(page, viewer_link)
        browse_accounts(page)
        use_kill_switch(page, operator_link)
        # This includes anything that the content security policy stopped.
        errors = [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"]
        assert not errors, errors


if __name__ == "__main__":
    main(*sys.argv[1:])

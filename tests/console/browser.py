"""Uses the console in headless Chromium. Takes a story's name, the program and a cluster file."""

import os
import random
import re
import shutil
import subprocess
import sys
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import (ElementNotInteractableException,
                                        StaleElementReferenceException, TimeoutException)
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.ui import Select, WebDriverWait

ODD_NAME = "<img src=x onerror=alert(1)>/é"


def open_browser(*flags):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 "disable-dev-shm-usage", "window-size=1500,1300", *flags]:
        options.add_argument("--" + flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


class Page:
    def __init__(self, browser, program, cluster):
        self.browser, self.program, self.cluster = browser, program, cluster

    def run(self, line):
        words = [self.program, *line.split(), "--cluster", self.cluster]
        return subprocess.run(words, capture_output=True, text=True).stdout.strip()

    def open(self, options):
        self.browser.get("about:blank")
        self.browser.get(self.run(f"console {options}"))
        self.shows("#clock", "UTC")

    def enter(self, form, **fields):
        for name, value in fields.items():
            self.find(f"{form} [name={name}]").send_keys(value)

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def text(self, selector):
        return self.browser.execute_script(
            "return document.querySelector(arguments[0])?.textContent ?? ''", selector)

    def wait(self, holds, what):
        not_yet = [StaleElementReferenceException, ElementNotInteractableException]
        patience = WebDriverWait(self.browser, 30, 0.1, not_yet)
        patience.until(lambda _: holds(), what)

    def shows(self, selector, text):
        self.wait(lambda: text in self.text(selector), f"{selector} never showed {text}")

    def matches(self, selector, pattern):
        try:
            self.wait(lambda: re.search(pattern, self.text(selector)), "")
        except TimeoutException:
            raise AssertionError(f"{selector} lacked {pattern}: {self.text(selector)}") from None

    def is_in_sight(self, selector, from_the_top=True):
        return self.browser.execute_script(
            "if (arguments[1]) scrollTo(0, 0);"
            "const part = document.querySelector(arguments[0]), box = part.getBoundingClientRect();"
            "return part.contains(document.elementFromPoint(box.x + 9, box.y + box.height / 2))",
            selector, from_the_top)

    def point_at(self, selector, offset=0):
        moves = ActionChains(self.browser, duration=0)
        moves.move_to_element_with_offset(self.find(selector), offset, 0).perform()

    def act(self, action, **fields):
        self.click("#act")
        Select(self.find("#action")).select_by_value(action)
        self.enter("#command-form", **fields)

    def close(self, dialog):
        self.click(f"#{dialog}-dialog [data-closes]")

    def click(self, selector):
        """The page's parts are fetched apart, and a refresh may replace one under the pointer."""
        self.wait(lambda: self.find(selector).click() is None, f"{selector} was never there")


def sign_in(page, link):
    address, token = link.split("#token=")
    page.browser.get(address)
    page.wait(page.find("#sign-in").is_displayed, "no sign-in form")
    page.find("#sign-in input").send_keys("not it, ж\n")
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


def use_kill_switch(page):
    page.open("--operator")
    page.shows("#clock", "operator")
    assert "token" not in page.browser.current_url
    page.click("#kill")
    Select(page.find("[name=scope]")).select_by_value("desk")
    page.find("[name=target]").send_keys("futures")
    page.wait(lambda: page.find("#names [value=equities]"), "no desk was offered")
    page.click("[name=cancel]")
    page.find("[name=who]").send_keys("tester")
    page.find("[name=why]").send_keys("<b>drill</b>")
    ActionChains(page.browser).double_click(page.find("#command-submit")).perform()
    page.shows("#command-result", "in force everywhere")
    page.find("[name=why]").send_keys("\n")
    page.click("#command-dialog [data-closes]")
    page.shows("#actions", "<b>drill</b>")
    Select(page.find("#flag")).select_by_value("killed")
    page.shows("#range", "of 4,000")
    page.shows("#notices", "Kill switch on for desk futures, cancelling its orders")
    page.click("#kills button")
    page.find("[name=why]").send_keys("drill over\n")
    page.shows("#accounts caption:not([hidden])", "No account matches")


def look_and_kill(page):
    sign_in(page, page.run("console"))
    browse_accounts(page)
    use_kill_switch(page)


def see_a_full_account(page):
    order = "order buy A012 ACME 16000 --price 100.5 --fill 16000 --patience-ms 1000"
    page.wait(lambda: "approve" in page.run(order), "the order never passed")
    page.run("order buy A012 ACME 5 --price 90 --patience-ms 1000")
    page.run("order buy A012 ACME 90000 --price 90")
    page.shows("#accounts tbody tr", "A012")
    page.shows("#notices", "1 account past 80.0% used")
    page.shows("#desks tbody tr", "options")
    page.click("#desks th[data-key=name] button")
    page.shows("#desks tbody tr", "<b>")
    page.click("#accounts tbody tr")
    page.shows("#orders", "buy 5 ACME at 90.00")
    page.shows("#account-denials", "buy 90,000 ACME at 90.00no headroom")
    page.enter("#what-if", move="-20\n")
    page.shows("#what-if-result", "Left-")
    page.enter("#what-if", symbol=" ACME ", quantity="900,000\n")
    page.shows("#what-if-result", "FitsNo")
    page.shows("#what-if-result", "Largest order")


def deposit_with_two_operators(page):
    page.click("[data-action=deposit]")
    page.enter("#command-form", amount="1000000", why=" \n")
    page.shows("#command-result", "'why' is missing")
    page.browser.get_log("browser")
    page.enter("#command-form", why="a wire\n")
    page.shows("#command-result", "waits for a second operator")
    page.click("#command-dialog [data-closes]")
    page.click("#account-dialog [data-closes]")
    page.shows("#notices", "ann proposes to deposit 1,000,000.00 to A012")
    assert "Approve" not in page.text("#notices")
    page.click("#sign-out")
    page.wait(lambda: page.find("#sign-in").is_displayed(), "still signed in")
    page.open("--login bob")
    page.click("#proposals button")
    page.shows("#actions", "approved by bob")
    page.shows("#notices", "No alerts")


def keep_rows_still(page):
    ActionChains(page.browser).move_to_element(page.find("#accounts tbody tr")).perform()
    first = page.text("#accounts tbody td")
    page.run("cap A001 100 --why test")
    page.shows("#accounts", "deficit")
    assert page.text("#accounts tbody td") == first != "A001"
    ActionChains(page.browser).move_to_element(page.find("h1")).perform()
    page.shows("#accounts tbody td", "A001")
    page.shows("#state", "with stops")


def fit_a_phone(page):
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": False})
    page.click("#accounts tbody td")
    page.shows("#positions", "1,000")
    assert page.browser.execute_script(
        "const box = document.querySelector('#positions').parentElement;"
        "return box.scrollWidth <= box.clientWidth")
    page.click("#account-dialog [data-closes]")


def watch_and_act(page):
    page.run("console --login bob")
    page.open("--login ann")
    see_a_full_account(page)
    deposit_with_two_operators(page)
    keep_rows_still(page)
    fit_a_phone(page)
    page.run("move-prices 0.7 ACME")
    page.shows("#prices tbody tr", "ACME")
    for number in range(10, 20):
        page.run(f"kill account A0{number} --why test")
    page.run("kill firm --why test")
    page.shows("#kills", "11 killsKill switch on for the whole firmRevive")
    page.shows("#notices", "account A019Revive")
    page.shows("#gateways tbody tr", "killed")
    page.shows("#risks", "in deficit")
    assert page.is_in_sight("#risks .notice")


def kill_while_offline(page):
    page.open("--operator")
    page.click("#kill")
    page.browser.set_network_conditions(offline=True, latency=0, throughput=0)
    page.enter("#command-form", who="tester", why="a drill\n")
    page.shows("#command-result", "Still trying")


def kill_through_an_outage(page):
    kill_while_offline(page)
    page.browser.delete_network_conditions()
    page.shows("#command-result", "in force everywhere")
    page.browser.get_log("browser")


def kill_and_move_on(page):
    kill_while_offline(page)
    page.close("command")
    page.act("deposit", account="A001", amount="5", why="a wire\n")
    page.shows("#command-result", "Still trying")
    page.close("command")
    page.matches("#unsettled", "Stop the whole firm: .*Still trying.*Deposit A001 5: .*Try again")
    page.browser.delete_network_conditions()
    page.shows("#unsettled", "Stop the whole firm: It is in force everywhere")
    page.browser.get_log("browser")


def approve_with_a_double_click(page):
    page.run("console --login bob")
    page.open("--login ann")
    for account in ["A001", "A002"]:
        page.act("deposit", account=account, amount="5", why="a wire\n")
        page.shows("#command-result", "waits for a second operator")
        page.close("command")
    page.open("--login bob")
    page.shows("#proposals", "A002")
    approve = page.find("#proposals button")
    clicks = ActionChains(page.browser, duration=0).move_to_element(approve)
    clicks.click().pause(0.2).click().pause(0.3).click().perform()
    page.shows("#settled", "A001: in force everywhere")
    page.wait(lambda: page.find("#proposals button").is_enabled(), "it stayed paused")
    page.shows("#proposals", "A002")


def see_an_ended_gateways_order(page):
    page.open("")
    page.find("#search").send_keys("A001")
    page.shows("#range", "1–1 of 1")
    page.click("#accounts tbody tr")
    page.shows("#orders tbody", "buy 50 ACME at 90.015625–ended")
    page.matches("#account-tiles", r"Exposure(\d+)at most \1 open, 0 from fills")
    page.close("account")


def point_through_a_crash(page):
    """The account under the pointer leaves the list's first page."""
    page.open("")
    page.click("#accounts th[data-key=limit] button")
    page.shows("#accounts th[aria-sort]", "Limit")
    page.point_at("#accounts tbody tr")
    page.shows("#accounts-note", "Rows keep their places")
    first = page.text("#accounts tbody td")  # Until now, any run could put a twin ahead of it.
    page.run(f"withdraw {first} 90000000 --confirm --why test")

    def shows_deficit():
        page.point_at("#accounts tbody tr", random.randrange(50))
        return "deficit" in page.text("#accounts tbody tr")
    page.wait(shows_deficit, "its figures froze")
    assert page.text("#accounts tbody td") == first
    page.click("#accounts tbody tr")
    page.shows("#account-tiles", "it has no equity")
    page.close("account")
    page.point_at("#accounts tbody tr")
    page.wait(lambda: first not in page.text("#accounts tbody"), "a resting pointer held it")
    page.point_at("#accounts tbody tr", 9)
    page.shows("#accounts-note", "Rows keep their places")
    page.run("kill gateway 1 --why test")
    page.shows("#kills", "gateway 1")
    assert page.is_in_sight("#kills .notice")


def set_controls_and_revive(page):
    page.open("--login ann")
    page.click("#set-controls")
    page.enter("#command-form", price_collar="0.0005", why="a test\n")
    page.shows("#command-result", "in force everywhere")
    page.close("command")
    page.shows("#controls", "Controls: price collar 0.0005")
    page.run("kill account A003 --why test")
    page.find("#search").send_keys("A003")
    page.shows("#accounts tbody tr", "killed")
    page.click("#accounts tbody tr")
    page.matches("#account-tiles", r"Limit[1-9][\d,]+equity less margin")
    page.click("[data-action=controls]")
    page.enter("#command-form", position_max="1500", why="a mandate\n")
    page.shows("#controls", "For account A003: position max 1,500")
    page.close("command")
    page.click("#revive")
    page.enter("#command-form", why="mended\n")
    page.shows("#actions", "revive account A003")
    page.wait(lambda: not page.find("#revive").is_displayed(), "it still offers to revive")
    page.close("command")
    page.close("account")
    page.act("confirm-prices", why="a real crash\n")
    page.shows("#actions", "confirm all prices")


def close_by_keyboard(page):
    """Closing gives the focus back to the row, while Enter is still down."""
    page.open("")
    page.find("#search").send_keys("A003")
    page.shows("#range", "1–1 of 1")
    page.find("#accounts tbody tr").send_keys(Keys.ENTER)
    page.wait(page.find("#account-dialog").is_displayed, "Enter opened no account")
    page.browser.execute_script("document.querySelector('#what-if-result').textContent = 'old'")
    page.find("#account-dialog [data-closes]").send_keys(Keys.ENTER)
    assert page.text("#what-if-result") == "old", "it is being opened again"
    assert not page.find("#account-dialog").is_displayed()


def show_an_alerts_accounts_on_a_phone(page):
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": 360, "height": 500, "deviceScaleFactor": 1, "mobile": False})
    page.run("cap A002 100 --why test")
    page.shows("#risks .notice", "in deficit")
    page.browser.execute_script("scrollTo(0, 0)")
    page.click("#risks button")
    assert page.find("#search").get_attribute("value") == ""
    page.shows("#accounts tbody", "A002")
    assert page.is_in_sight("#accounts tbody td", from_the_top=False)


def see_that_it_hangs(page):
    """No request ends, not even by its time limit, until the test lets it."""
    page.browser.execute_script(
        "const real = fetch, held = new Promise((resume) => (window.letGo = resume));"
        "window.fetch = (path, { headers }) => held.then(() => real(path, { headers }))")
    page.shows("#state", "Unknown: no contact")
    assert "stale" in page.find("main").get_attribute("class")
    page.browser.execute_script("letGo()")
    page.shows("#state", "Day")
    page.wait(lambda: not page.find("#offline").is_displayed(), "it stayed out of date")


def get_around(page):
    close_by_keyboard(page)
    show_an_alerts_accounts_on_a_phone(page)
    see_that_it_hangs(page)


def load_a_statement(page):
    """Ann loads a statement in which A001 has gained a share, and Bob approves it."""
    folder = Path(page.cluster).parent / "statement"
    page.run("console --login bob")
    page.open("--login ann")
    page.act("close-day", why="evening\n")
    page.shows("#command-result", "in force everywhere")
    page.close("command")
    page.run(f"snapshot {folder}")
    positions = folder / "positions.csv"
    positions.write_text(positions.read_text().replace("A001,ACME,1000", "A001,ACME,1001"))
    files = {name: f"{folder}/{name}.csv" for name in ["instruments", "accounts", "positions"]}
    page.act("load", date="2027-01-15", why="the clearer's", **files)
    page.click("#compare")
    page.shows("#command-result", "Nothing was changed")
    page.matches("#command-lines", "A001.*ACME")
    page.click("[name=confirm]")
    page.click("#command-submit")
    page.shows("#command-result", "waits for a second operator")
    page.open("--login bob")
    page.click("#proposals button")
    page.matches("#changes", "A001.*ACME")
    page.close("changes")
    page.click("#proposals button + button")
    page.shows("#actions", "approved by bobload the start of 2027-01-15")


def set_credit_limits(page):
    """Ann sets a limit that is passed at once, and needs Bob to raise it."""
    file = Path(page.cluster).parent / "credit.csv"

    def upload(margin):
        file.write_text("name,level,parent,margin,daily_value\n"
                        f"<b>FUNDS,group,,{margin},0\nA001,account,<b>FUNDS,,\n")
        page.act("set-credit", file=str(file), why="the committee's")
        page.click("#command-submit")

    page.run("console --login bob")
    page.open("--login ann")
    upload(1)
    page.shows("#command-result", "in force everywhere")
    page.close("command")
    page.matches("#risks", r"The group <b>FUNDS is [\d,]+ over its limit on margin")
    page.matches("#credit tbody", "<b>FUNDSgroupmargin1.*over")
    upload(9_000_000_000)
    page.shows("#command-result", "waits for a second operator")
    page.open("--login bob")
    page.click("#proposals button + button")
    page.shows("#credit tbody", "9,000,000,000")
    page.wait(lambda: "FUNDS" not in page.text("#risks"), "the notice stayed")


def withdraw_once(page):
    page.act("withdraw", account="A001", amount="1000", why="a wire\n")
    page.shows("#command-result .good", "in force everywhere")
    page.enter("#command-form", why="s\n", amount="0" + Keys.BACKSPACE + "\n")
    assert not page.find("#command-submit").is_enabled()
    page.shows("#command-result", "in force everywhere")
    page.close("command")


def mend_a_file(page):
    file = Path(page.cluster).parent / "credit.csv"
    file.write_text("name,level,parent,margin,daily_value\nFUNDS,grope,,1,\n")
    page.act("set-credit", file=str(file), why="the committee's\n")
    page.shows("#command-result .bad", "file.csv")
    file.write_text("name,level,parent,margin,daily_value\nFUNDS,group,,1,\n"
                    "A001,account,FUNDS,,\nequities,desk,,2000000,\n")
    os.utime(file, (1, 1))
    page.click("#command-submit")
    page.shows("#command-result", "Nothing was sent")
    page.enter("#command-form", file=str(file), why="\n")
    page.shows("#command-result", "in force everywhere")
    page.close("command")
    page.browser.get_log("browser")


def see_what_blocked_an_order(page):
    page.wait(lambda: "credit_limit" in page.run("order buy A001 ACME 7 --price 99"), "it passed")
    page.find("#search").send_keys("A001")
    page.shows("#range", "1–1 of 1")
    page.click("#accounts tbody tr")
    page.matches("#account-denials", r"credit limit\d\d0 now–the margin limit 1 of group FUNDS")
    page.matches("#account-note", r"The group FUNDS is [\d,]+ over.*The desk equities has")
    page.matches("#desks", r"equities[\d.KM]+ of credit")
    page.shows("#actions", "new group FUNDS")


def keep_no_old_what_if(page):
    page.enter("#what-if", symbol="ACME", quantity="1\n")
    page.matches("#what-if-result", r"Left\d")
    page.enter("#what-if", quantity="0")
    assert page.text("#what-if-result") == ""
    page.enter("#what-if", quantity="\n")
    page.matches("#what-if-result", r"Left\d")
    page.run("cap A001 100 --why test")
    page.matches("#what-if-result", "Left-.*FitsNo")
    page.close("account")


def see_the_limits_that_bind(page):
    page.run("controls --quantity-max 90000 --why test")
    page.run("controls --account A001 --quantity-max 200000 --why test")
    page.run("controls --account A001 --duplicates-max 7 --until close --why test")
    page.shows("#controls", "until the close")
    page.click("#accounts tbody tr")
    page.click("[data-action=controls]")
    hints = [page.find(f"[name={name}]").get_attribute("placeholder")
             for name in ["quantity_max", "duplicates_max"]]
    assert hints == ["now 200,000; the firm's 90,000", "now 7 until the close"], hints
    page.close("command")
    page.close("account")
    page.act("close-only")
    page.click("[name=lift]")
    page.shows("#command-submit", "Lift close-only")
    page.close("command")


def see_warnings_as_warnings(page):
    page.run("set-terms --account A002 --trading close-only --why test")
    page.run("close-only A002 --why test")
    page.act("close-only", account="A002")
    page.click("[name=lift]")
    page.enter("#command-form", why="a test\n")
    page.shows("#command-result .warn", "stay blocked by the account's terms")
    page.close("command")
    page.act("correct", account="A002", symbol="ACME", quantity="9000", price="0", why="a gift\n")
    page.shows("#command-result .bad", "confirm it")
    assert "--confirm" not in page.text("#command-result")
    page.close("command")
    page.browser.get_log("browser")


def see_credit_on_a_phone(page):
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": False})
    page.wait(lambda: page.browser.execute_script(
        "document.querySelector('#credit-panel').scrollIntoView();"
        "const box = document.querySelector('#credit').parentElement;"
        "return box.scrollWidth <= box.clientWidth")
        and page.is_in_sight("#credit-panel h2", from_the_top=False), "the limits were cut off")


def confirm_a_price(page):
    page.run("move-prices 0.5 ACME")
    page.shows("#prices tbody tr", "ACMEin doubt")
    page.shows("#risks", "Prices in doubt: ACME")
    page.click("#confirm-doubted")
    page.enter("#command-form", why="a real crash\n")
    page.wait(lambda: "in doubt" not in page.text("#risks"), "the doubt stayed")
    page.close("command")


def see_only_what_is_so(page):
    page.open("--login ann")
    for step in [withdraw_once, mend_a_file, see_what_blocked_an_order, keep_no_old_what_if,
                 see_the_limits_that_bind, see_warnings_as_warnings, confirm_a_price,
                 see_credit_on_a_phone]:
        step(page)


def get_round_no_second_operator(page):
    """Bob approves the newest proposal each time, which overtakes the older one for controls."""
    def propose(action, **fields):
        page.act(action, **fields, why="a test\n")
        page.shows("#command-result", "waits for a second operator")
        page.close("command")

    def approve(what, outcome):
        page.shows("#proposals .notice:last-child", what)
        newest = "#proposals .notice:last-child button"
        page.wait(lambda: page.find(newest).is_enabled(), "it stayed paused")
        page.click(newest)
        page.matches("#settled", f"{what}.*{outcome}")

    page.run("cap A003 10000 --why test")
    page.run("controls --quantity-max 50000 --price-collar 0.1 --why test")
    page.open("--login ann")
    propose("controls", price_collar="0.3")
    propose("controls", quantity_max="90000")
    propose("cap", account="A003", amount="500000", until="close")
    page.open("--login bob")
    approve("A003", "in force everywhere")
    approve("90000", "in force everywhere")
    approve("50000", "would no longer do what was shown")
    page.browser.get_log("browser")
    propose("cap", account="A003", amount="500000")


def open_account(page, name):
    page.find("#search").send_keys(Keys.CONTROL + "a")
    page.find("#search").send_keys(name)
    page.wait(lambda: page.text("#accounts tbody td") == name, "it was never listed")
    page.click("#accounts tbody tr")
    page.shows("#account-name", name)


def see_denial(page, account, order, reason, pattern):
    def is_shown():
        said = page.run(f"order buy {account} {order} --patience-ms 1000")
        return reason in said and re.search(pattern, page.text("#account-denials"))
    open_account(page, account)
    page.wait(is_shown, f"{order} never showed {pattern}")
    page.close("account")


def see_limits_other_than_equity(page):
    """The accounts with an N have only cash."""
    folder = Path(page.cluster).parent
    (folder / "new.csv").write_text("account,desk,kind,equity\n" + "".join(
        f"N{number},{'new' if number < 5 else 'small'},client,1000000\n" for number in range(1, 6)))
    page.run(f"import --accounts {folder}/new.csv --why test")
    (folder / "credit.csv").write_text(
        "name,level,parent,margin,daily_value\nFUNDS,group,,150000,\nN1,account,FUNDS,,\n"
        "N2,account,FUNDS,,\nN3,account,,,50000\nN5,account,,32000,\nsmall,desk,,33000,\n")
    page.run(f"set-credit {folder}/credit.csv --confirm --why test")
    page.run("set-terms --account N4 --margin 50% --why test")
    for order in ["N1 ACME 8000", "N5 ACME 2660"]:
        line = f"order buy {order} --price 100 --patience-ms 1000"
        page.wait(lambda: "approve" in page.run(line), "the order never passed")
    page.matches("#accounts tbody tr", r"^N5.*[78]\d of credit99\.[78]%.*alarm")
    page.matches("#desks tbody tr", r"^small.*of credit.*96\.7%")
    see_denial(page, "N2", "ACME 6000 --price 100", "credit_limit", "72,00054,000 now–the margin")
    see_denial(page, "N3", "ACME 600 --price 100", "daily_value", "60,00050,000 now–the daily")
    see_denial(page, "N4", "ACME 30000 --price 100", "buying_power", "1,500,0001,000,000–its")
    for account, lots, limit in [("N2", 6000, "the margin limit of group FUNDS"),
                                 ("N3", 600, "the daily value limit of account N3"),
                                 ("N4", 30000, "its buying power")]:
        open_account(page, account)
        page.browser.execute_script("document.querySelector('#what-if').reset()")
        page.enter("#what-if", symbol="ACME", quantity=f"{lots}\n")
        page.shows("#what-if-result", f"FitsNo{limit} leaves no room")
        page.close("account")


def see_which_rule_it_was(page):
    page.run("set-terms --symbol BOLT --quantity-max 30 --why test")
    page.matches("#controls", r"symbol BOLT.*quantity.max 30")
    see_denial(page, "A002", "BOLT 50", "order_too_large", "quantity_max 30 of the symbol")
    page.run("kill desk futures --why test")
    see_denial(page, "A002", "ACME 1", "kill_switch", "the kill of desk futures")
    page.run("close-day --why test")
    see_denial(page, "A003", "ACME 1", "kill_switch", "the close of the day")
    page.run("open-day --why test")


def count_each_loss_once(page):
    page.act("cap", account="A007", amount="100", why="a test\n")
    page.matches("#command-result .warn", r"the account is now [\d,.]+ over its limit")
    page.close("command")
    page.run("withdraw A013 1100000 --confirm --why test")
    page.run("move-prices 0.7 ACME")
    open_account(page, "A013")
    page.matches("#account-tiles", "Limit-140,290.*Lost to prices0largest.*Left-140,290")
    page.close("account")


def see_true_figures(page):
    page.open("--login ann")
    for step in [see_limits_other_than_equity, see_which_rule_it_was, count_each_loss_once]:
        step(page)


def hear_what_became_of_a_proposal(page):
    """Bob has a window of his own."""
    def settle(button):
        page.browser.switch_to.window(bobs)
        page.wait(lambda: page.find("#proposals button").is_enabled(), "it stayed paused")
        button()

    page.run("cap A003 10000 --why test")
    page.open("--login bob")
    bobs = page.browser.current_window_handle
    page.browser.switch_to.new_window("window")
    anns = page.browser.current_window_handle
    page.open("--login ann")
    page.act("deposit", account="A001", amount="5", why="a wire\n")
    page.shows("#command-result", "waits for a second operator")
    page.browser.switch_to.window(bobs)
    page.shows("#proposals", "A001")
    page.browser.set_network_conditions(offline=True, latency=0, throughput=0)
    page.click("#proposals button")
    page.shows("#settled", "may or may not be saved")
    page.browser.delete_network_conditions()
    settle(lambda: page.click("#proposals button:last-child"))
    page.shows("#settled", "A001: rejected")
    page.browser.get_log("browser")
    page.browser.switch_to.window(anns)
    page.shows("#command-result .bad", "It was rejected by bob.")
    page.close("command")
    page.act("cap", account="A003", amount="900000", until="close", why="a test\n")
    page.shows("#command-result", "waits for a second operator")
    page.close("command")
    page.run("close-day --why test")
    page.browser.switch_to.window(bobs)
    page.shows("#proposals", "A003")
    settle(lambda: page.click("#proposals button"))
    page.matches("#actions", "proposal of ann to .*A003.*refused when bob approved it")
    page.browser.get_log("browser")
    page.browser.switch_to.window(anns)
    page.shows("#unsettled", "It was refused when bob approved it")
    page.browser.get_log("browser")


def see_no_ledger(page):
    page.open("")
    page.shows("#state", "Trading stopped")
    page.shows("#tiles", "Accounts in deficitUnknown")
    page.shows("#notices", "the whole firm, when last heard")
    page.shows("#desks tbody tr", "unknown")
    page.matches("#gateways tbody tr", "unknownunknown$")
    page.find("#search").send_keys("A001")
    page.shows("#accounts caption", "Unknown: 1 account on a silent shard may match")
    page.find("#search").send_keys("x")
    page.shows("#accounts caption", "No account matches")
    page.browser.set_network_conditions(offline=True, latency=0, throughput=0)
    page.shows("#state", "Unknown: no contact")
    page.browser.get("about:blank")
    page.browser.get_log("browser")


def start_with_no_ledger(page: Page) -> None:
    page.open("")
    page.shows("#risks", "Which kill switches are on is not known")
    page.shows("#risks", "The use of the credit limits is not known")
    page.browser.get("about:blank")
    page.browser.get_log("browser")


def kill_beside_a_dead_exchange(page: Page) -> None:
    page.open("--login ann")
    page.click("#kill")
    page.click("[name=cancel]")
    page.enter("#command-form", why="a drill\n")
    page.shows("#command-result .warn", "orders may still be live")
    assert page.text("#command-result .good") == ""


def watch_a_bench(page):
    size = "--gateways 3 --accounts 200 --rate 1000 --tick-rate 1000 --waiting sleep --seconds 200"
    words = [page.program, "bench", "peak", "--live", *size.split()]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as bench:
        try:
            said = next(line for line in bench.stdout or [] if line.startswith("Console"))
            page.browser.get(said.split()[-1])
            page.shows("#range", "of 200")
            page.matches("#gateways tbody", "(gateway:.ready[1-9].*){3}")
            page.matches("main", r"Orders per second[1-9][\d.,k]*?[1-9][\d.,]* fills per second")
            page.matches("#prices tbody tr", r"\d%")
            page.click("#accounts th[data-key=exposure] button")
            page.click("#accounts tbody tr")
            page.matches("#positions tbody", r"\d")
            page.shows("#holders", "gateway:")
            assert not page.browser.get_log("browser")
        finally:
            bench.terminate()
    page.shows("#state", "Unknown: no contact")
    page.browser.get("about:blank")
    page.browser.get_log("browser")


def main(story, program, cluster):
    told = [look_and_kill, watch_and_act, kill_through_an_outage, kill_and_move_on,
            approve_with_a_double_click, see_an_ended_gateways_order,
            point_through_a_crash, set_controls_and_revive, get_around, load_a_statement,
            set_credit_limits, see_only_what_is_so, get_round_no_second_operator, see_no_ledger,
            start_with_no_ledger, kill_beside_a_dead_exchange, watch_a_bench, see_true_figures,
            hear_what_became_of_a_proposal]
    stories = {each.__name__: each for each in told}
    with open_browser() as browser:
        stories[story](Page(browser, program, cluster))
        # This includes anything that the content security policy stopped.
        errors = [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"]
        assert not errors, errors


if __name__ == "__main__":
    main(*sys.argv[1:])

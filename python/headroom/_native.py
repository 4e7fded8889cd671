"""The declarations of headroom/headroom.h and headroom/headroom_feed.h, for ctypes."""

import ctypes as c
import functools
import os

ABI_VERSION = 1
MARKET_PRICE = -(2**63)
ANY_INSTRUMENT = 2**32 - 1
OWN_EXCHANGE_CONNECTION = 1
ON_ANSWER, ON_ACKNOWLEDGED, ON_REPORT, ON_RESTART = range(4)


class Token(c.Structure):
    _fields_ = [("incarnation", c.c_uint64), ("serial", c.c_uint64), ("unit_charge", c.c_int64)]


class Connection(c.Structure):
    _fields_ = [("incarnation", c.c_uint64), ("number", c.c_uint32)]


class Order(c.Structure):
    _fields_ = [
        ("connection", Connection),
        ("sequence", c.c_uint64),
        ("account", c.c_uint32),
        ("instrument", c.c_uint32),
        ("quantity", c.c_int64),
        ("price", c.c_int64),
        ("venue_data", c.c_uint64),
        ("replaces", Token),
        ("replaces_quantity", c.c_int64),
        ("side", c.c_uint8),
        ("closes", c.c_bool),
    ]


class Handling(c.Structure):
    _fields_ = [
        ("stop_price", c.c_int64),
        ("display_quantity", c.c_int32),
        ("time_in_force", c.c_uint8),
        ("is_stop", c.c_bool),
        ("post_only", c.c_bool),
        ("cancel_on_disconnect", c.c_bool),
        ("last_day", c.c_uint32),
    ]


class Answer(c.Structure):
    _fields_ = [
        ("token", Token),
        ("charge", c.c_int64),
        ("worst_price", c.c_int64),
        ("retry_after_us", c.c_uint32),
        ("verdict", c.c_uint8),
        ("reason", c.c_uint8),
        ("repeated", c.c_bool),
    ]


class Report(c.Structure):
    _fields_ = [
        ("token", Token),
        ("price", c.c_int64),
        ("quantity", c.c_int32),
        ("kind", c.c_uint8),
        ("cause", c.c_uint8),
        ("continues", c.c_bool),
    ]


class Standing(c.Structure):
    _fields_ = [("filled", c.c_int64), ("worst_price", c.c_int64)]


class Event(c.Structure):
    _fields_ = [
        ("kind", c.c_uint8),
        ("value", c.c_uint64),
        ("order", Order),
        ("answer", Answer),
        ("report", Report),
    ]


@functools.cache
def library() -> c.CDLL:
    """Loads the library from HEADROOM_LIBRARY or, if that is not set, from the usual places."""
    loaded = c.CDLL(os.environ.get("HEADROOM_LIBRARY", "libheadroom.so.1"))
    if loaded.headroom_abi_version() != ABI_VERSION:
        raise OSError(f"this package needs version {ABI_VERSION} of libheadroom's C interface")

    def declare(name: str, result: object, *arguments: object) -> None:
        function = getattr(loaded, f"headroom_{name}")
        function.restype, function.argtypes = result, arguments

    gateway, to = c.c_void_p, c.POINTER
    declare("reason_name", c.c_char_p, c.c_uint8)
    declare("open", gateway, c.c_char_p, c.c_uint32, c.c_uint32, c.c_char_p, c.c_size_t)
    declare("close", None, gateway)
    declare("wait_until_ready", c.c_bool, gateway, c.c_int64)
    declare("find_account", c.c_bool, gateway, c.c_char_p, to(c.c_uint32))
    declare("find_instrument", c.c_bool, gateway, c.c_char_p, to(c.c_uint32))
    declare("open_connection", c.c_bool, gateway, to(Connection))
    declare("close_connection", None, gateway, to(Connection))
    terms = to(Order), to(Handling), to(Standing)
    declare("check_amend", None, gateway, *terms, to(Answer))
    declare("submit_amend", c.c_bool, gateway, *terms, c.c_int64, to(Answer))
    declare("room_left", c.c_bool, gateway, to(Order), to(Answer), to(c.c_int64))
    declare("cancel", c.c_bool, gateway, to(Token))
    declare("cancel_all", c.c_bool, gateway, c.c_uint32, c.c_uint32, to(Token))
    declare("pass_report", c.c_bool, gateway, to(Report))
    declare("next_event", c.c_bool, gateway, to(Event))

    feed = c.c_void_p
    declare("feed_open", feed, c.c_char_p, c.c_char_p, c.c_size_t)
    declare("feed_close", None, feed)
    declare("feed_price", c.c_char_p, feed, c.c_char_p, c.c_int64)
    declare("feed_volatility", c.c_char_p, feed, c.c_char_p, c.c_double)
    declare("feed_confirm", c.c_char_p, feed, c.c_char_p)
    declare("feed_heartbeat", None, feed)
    declare("feed_volatilities_waiting", c.c_size_t, feed)
    return loaded

"""Reads a file of prices in any form in which the cluster reads its own tables."""

import ctypes
import os
from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal

from . import _convert, _native
from .gateway import HeadroomError


@dataclass(frozen=True)
class PriceRow:
    line: int
    seconds: float
    symbol: str
    price: Decimal | None
    volatility: float | None


class _Row(ctypes.Structure):
    _fields_ = [
        ("error", ctypes.c_char_p),
        ("symbol", ctypes.c_char_p),
        ("line", ctypes.c_uint64),
        ("seconds", ctypes.c_double),
        ("price", ctypes.c_int64),
        ("volatility", ctypes.c_double),
        ("has_price", ctypes.c_int),
        ("has_volatility", ctypes.c_int),
    ]


def read_prices(path: str | os.PathLike[str]) -> Iterator[PriceRow | ValueError]:
    """The columns are seconds, symbol, and price, volatility or both.

    A bad row is given as an error, and the rest follow. A bad file raises HeadroomError.
    """
    library = _native.library()
    library.headroom_price_file_open.restype = ctypes.c_void_p
    file = ctypes.c_void_p(library.headroom_price_file_open(os.fsencode(path)))
    row = _Row()
    try:
        while found := library.headroom_price_file_next(file, ctypes.byref(row)):
            if found < 0:
                raise HeadroomError(row.error.decode(errors="replace"))
            if row.error:
                yield ValueError(row.error.decode(errors="replace"))
                continue
            price = _convert.price_from_c(row.price) if row.has_price else None
            volatility = row.volatility if row.has_volatility else None
            yield PriceRow(row.line, row.seconds, row.symbol.decode(), price, volatility)
    finally:
        library.headroom_price_file_close(file)

"""Reads a file of prices in any form in which the cluster reads its own tables."""

import os
from collections.abc import Iterator

from . import _library
from .values import PriceRow


def read_prices(path: str | os.PathLike[str]) -> Iterator[PriceRow | ValueError]:
    """The columns are seconds, symbol, and price, volatility or both.

    A bad row is given as an error, and the rest follow. A bad file raises HeadroomError.
    """
    _library.load()
    from ._native import PriceFile

    file = PriceFile(os.fsencode(path))
    while (row := file.next()) is not None:
        yield row

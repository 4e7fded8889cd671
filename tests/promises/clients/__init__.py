"""Clients written from docs/wire-format.md, docs/fix.md and the Python package's interface."""

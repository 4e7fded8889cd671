"""Compiles headroom._native for the Python that installs the package from a checkout."""

from pybind11.setup_helpers import Pybind11Extension
from setuptools import setup

native = Pybind11Extension(
    "headroom._native", ["native/module.cpp"], include_dirs=["../include"], cxx_std=20
)
setup(ext_modules=[native])

"""Judges a record. Each check takes a Story and yields one line for each broken promise."""

"""A Django backend on `fencepost.dbapi`. Set `ENGINE` to `fencepost.django`.

It is Django's backend for SQLite, with SQL in the place of the functions that this has in Python.
Both store the same values, so a project can open one volume with either.
"""

"""Runs a query with the stock client at its default settings.

Usage: count_rows.py PORT SQL. Prints the row count, or the connection error.
"""

import sys

import trino


def main() -> None:
    port, sql = sys.argv[1:]
    cursor = trino.dbapi.connect(host="127.0.0.1", port=int(port), user="python").cursor()
    try:
        print(len(cursor.execute(sql).fetchall()))
    except trino.exceptions.TrinoConnectionError as error:
        print(error)


if __name__ == "__main__":
    main()

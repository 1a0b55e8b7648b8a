"""Runs queries with the stock client at its default settings.

Each line of standard input is a request in JSON, which runs on its own thread. Each line of standard output is an event
of one request: its status, some rows, an error, or its end.
"""

import json
import sys
import threading
import time

import trino

STATUS_INTERVAL_SECONDS = 0.1
ROWS_PER_EVENT = 1000

output_lock = threading.Lock()
cursors: dict[int, trino.dbapi.Cursor] = {}


def print_event(request_id: int, **fields: object) -> None:
    with output_lock:
        print(json.dumps({"id": request_id, **fields}), flush=True)


def print_status(request_id: int, cursor: trino.dbapi.Cursor) -> None:
    if cursor.query_id:
        print_event(
            request_id,
            query_id=cursor.query_id,
            saved_task_count=cursor.stats.get("completedSplits", 0),
            elapsed_millis=cursor.stats.get("elapsedTimeMillis", 0),
        )


def report_progress() -> None:
    """The client has no callback for progress, so its statistics are polled."""
    previous_times: dict[int, int] = {}
    while True:
        snapshot = cursors.copy()
        times = {request_id: (cursor.stats or {}).get("elapsedTimeMillis", 0) for request_id, cursor in snapshot.items()}
        for request_id, cursor in snapshot.items():
            if times[request_id] != previous_times.get(request_id):
                print_status(request_id, cursor)
        previous_times = times
        time.sleep(STATUS_INTERVAL_SECONDS)


def classify_transport_error(error: Exception) -> str:
    """Returns one of the constants of Observation.QueryError."""
    if "Connection broken" in str(error):
        return "(truncated)"
    return "(unanswered)" if "Connection aborted" in str(error) else "(unnamed)"


def run_query(request: dict) -> None:
    request_id = request["id"]
    with trino.dbapi.connect(
        host=request["host"], port=request["port"], user=request["user"], session_properties=request["properties"]
    ) as connection:
        cursor = cursors[request_id] = connection.cursor()
        try:
            cursor.execute(request["sql"])
            while rows := cursor.fetchmany(ROWS_PER_EVENT):
                # repr gives different text for floats with different bits.
                print_event(request_id, rows=["[" + ",".join(map(repr, row)) + "]" for row in rows])
        except trino.exceptions.TrinoQueryError as error:
            print_event(request_id, error_name=error.error_name, message=error.message)
        except Exception as error:
            print_event(request_id, error_name=classify_transport_error(error), message=repr(error))
        del cursors[request_id]
        print_status(request_id, cursor)
    print_event(request_id, ended=True)


def main() -> None:
    threading.Thread(target=report_progress, daemon=True).start()
    for line in sys.stdin:
        threading.Thread(target=run_query, args=(json.loads(line),), daemon=True).start()


if __name__ == "__main__":
    main()

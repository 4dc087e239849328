"""A real PostgreSQL, with a target of 100 ms. Each query takes 300 ms, and its client asks for the result with Flush before it sends Sync.
`pipeline`: psycopg's pipeline mode runs pg_sleep(0.3). `lock`: asyncpg, with no statement cache as behind PgBouncer, waits 300 ms for a table's lock.
Control: the same queries by psycopg outside a pipeline. Needs PostgreSQL's programs, and `pip install psycopg[binary] asyncpg`."""

import asyncio
import glob
import threading
import time

import asyncpg
import psycopg
from lib import ARGS, CONTROL, CannotJudge, figures, main, next_second, runs, serve, start, state, verdict, write

MODE = (ARGS or ["pipeline"])[0]


def postgres(promise):
    bin = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
    script = write("pg.sh", "#!/bin/sh\n%s/initdb -A trust -U app -N data >/dev/null && exec %s/postgres -D data -p $PORT -k '' -c fsync=off\n" % (bin, bin))
    return serve("db", [script], promise)


def case():
    start()
    host, port = postgres("p99 under 100 ms at 3 rps")
    connect = lambda: psycopg.connect(host=host, port=port, user="app", dbname="postgres", autocommit=True, sslmode="disable", prepare_threshold=None)
    c, other, loop = connect(), connect(), asyncio.new_event_loop()
    c.execute("create table t as select 1 n")
    a = loop.run_until_complete(asyncpg.connect(host=host, port=port, user="app", database="postgres", ssl=False, statement_cache_size=0))

    def query():
        if MODE == "lock":
            other.execute("begin; lock table t")
            timer = threading.Timer(0.3, other.execute, ["commit"])
            timer.start()
            t = time.time()
            c.execute("select n from t where n = %s", [1]).fetchall() if CONTROL else loop.run_until_complete(a.fetch("select n from t where n = $1", 1))
            t = time.time() - t
            timer.join()
            return t
        t = time.time()
        if CONTROL:
            c.execute("select pg_sleep(%s)", [0.3]).fetchall()
        else:
            with c.pipeline():
                c.execute("select pg_sleep(%s)", [0.3]).fetchall()
        return time.time() - t

    since, took, states = next_second(), [], []
    for i in range(120):
        took.append(query())
        if i % 3 == 2:
            states.append(state("db"))
    late, told = sum(t > 0.1 for t in took), figures("db", since)
    print("/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("db", since))
    if late < 120:
        raise CannotJudge("not all were late")
    return told["over"] >= 108, "late: client %d, Tailbound %d; longest %.1f ms" % (late, told["over"], told["max_ms"])


main(case)

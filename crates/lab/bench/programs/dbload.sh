#!/bin/bash
# Loads a table into SQLite, in many small transactions and one large one.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() {
  rm -f load.db
  {
    echo 'pragma synchronous = full; create table t(id, amount, name, note);'
    echo ".import --csv $inputs/rows.csv t"
    for ((i = 0; i < 20; i++)); do echo "update t set amount = amount + 1 where rowid between $i * 9000 and $i * 9000 + 3000;"; done
    echo 'select count(*), sum(amount) from t;'
  } | sqlite3 load.db
}
repeat

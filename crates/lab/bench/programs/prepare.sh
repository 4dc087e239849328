#!/bin/bash
# Fills the working folder with the programs' inputs, which are the same on every machine.
set -eo pipefail
awk 'function draw() { return seed = seed * 16807 % 2147483647 }
  BEGIN { seed = 1; for (i = 0; i < 400000; i++)
    printf "%d,%d,user%d,order %d of item %d to street %d\n", i, draw() % 100000, draw() % 50000, draw() % 99, draw() % 5000, draw() }' >rows.csv
awk 'BEGIN { print "#include <stdio.h>"
  for (f = 0; f < 100; f++)
    printf "unsigned f%d(unsigned *a, int n) { unsigned s = %d; for (int i = 0; i < n; i++) for (int j = 0; j < n; j++) { s += a[i] * a[j] ^ s >> %d; if (s %% 7 == 0) a[j] = s; } return s; }\n", f, f, f % 9
  print "int main(void) { unsigned a[8] = {1, 2, 3};"
  for (f = 0; f < 100; f++) printf "printf(\"%%u\\n\", f%d(a, 8));\n", f
  print "}" }' >program.c
cat rows.csv rows.csv rows.csv >image
mkdir tree && split -b 1M image tree/ && tar -cf tree.tar --sort=name -C tree . && rm -r tree
initdb -D database -U postgres -A trust --no-sync --no-locale >/dev/null
echo 'host all all all trust' >>database/pg_hba.conf
postgres --single -c log_checkpoints=off -D database postgres >/dev/null <<END
create table items as select id, 0 as sold, md5(id::text) as name from generate_series(0, 99999) id;
alter table items add primary key (id);
END
chmod -R a+rX .
sync -f .

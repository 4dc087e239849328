#!/bin/bash
# Counts words in a large hash table, in Perl.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() { perl -ne '$seen{$_}++ for split /[ ,]/; END { print scalar keys %seen }' "$inputs/rows.csv"; }
repeat

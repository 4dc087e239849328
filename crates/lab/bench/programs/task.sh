#!/bin/bash
# What every batch program starts with. Its one argument is the number of units of work to do.
set -eo pipefail
# shellcheck disable=SC2034
here=${0%/*} inputs=${0%/*}/../inputs units=$1 attempt=$SRANDOM
export LC_ALL=C

# Tells this host's meter what has happened.
tell() {
  echo "$TAILBOUND_JOB $TAILBOUND_TASK_INDEX $attempt $1" >"/dev/udp/$TAILBOUND_HOST_ADDRESS/7102"
}

# Runs the program's `unit` that many times. Each prints its result, whose digest is checked.
repeat() {
  for ((done = 0; done < units; done++)); do
    digest=$(unit | md5sum)
    tell "${digest%% *}"
  done
}

# For a program that loops by itself, and prints one word for each unit.
relay() {
  while read -r result; do tell "$result"; done
}

tell start

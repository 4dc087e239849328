#!/bin/bash
# Encrypts a file with OpenSSL, and hashes the result.
# shellcheck source=crates/lab/bench/programs/task.sh
. "${0%/*}/task.sh"
unit() {
  local zeros=00000000000000000000000000000000
  openssl enc -camellia-128-cbc -K $zeros -iv $zeros -in "$inputs/image" | openssl sha3-256
}
repeat

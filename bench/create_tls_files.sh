#!/bin/sh
# Usage: create_tls_files.sh DIRECTORY. Writes authority.pem, server.pem and server.key for the peers' benchmarks.
set -eu
cd "$1"
create_certificate() {
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 2 "$@" 2>/dev/null
}
create_certificate -subj /CN=authority -keyout authority.key -out authority.pem
create_certificate -subj /CN=localhost -keyout server.key -out server.pem -CA authority.pem -CAkey authority.key \
  -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:localhost,IP:127.0.0.1

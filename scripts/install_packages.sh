#!/usr/bin/env bash
# Usage: install_packages.sh LIST...
# Installs the Debian packages named in the LIST files (one name a line, '#' starts a comment) that are missing.
set -euo pipefail

missing_packages=()
while read -r package; do
  if ! dpkg-query --show --showformat='${db:Status-Status}\n' "$package" 2>/dev/null | grep -qx installed; then
    missing_packages+=("$package")
  fi
done < <(sed -E 's/#.*//; /^\s*$/d' "$@")
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing Debian packages: ${missing_packages[*]}" >&2
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "sudo is not installed. Run as root: apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  apt_get=(sudo "${apt_get[@]}")
fi
"${apt_get[@]}" update >&2
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}" >&2

#!/usr/bin/env bash
# Usage: build_client.sh windows|aarch64|csharp|unity|realsense|gstreamer [test]
# Builds one kind of client into build/NAME, and tests it. ./run calls this after it has built the native parts.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
export PYTHONPATH=$PWD/tools:$PWD/tests/sdk:$PWD/bindings/python VIEWCAST_EXECUTABLE=$PWD/build/viewcast
readonly test_command=(/usr/bin/python3 -B -m unittest discover --verbose --start-directory)

build_foreign_target() {
  scripts/install_packages.sh debian-packages.txt "scripts/cross/$1-packages.txt"
  scripts/cross/prepare_sysroot.sh "$1" "$PWD/build/$1/sysroot"
  cmake -S . -B "build/$1" -G Ninja --no-warn-unused-cli --toolchain "$PWD/cmake/toolchains/$1.cmake" \
    -DVIEWCAST_SYSROOT="$PWD/build/$1/sysroot"
  cmake --build "build/$1" --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}"
}

# The end of the process namespace also ends Wine's background processes.
test_foreign_target() {
  VIEWCAST_FOREIGN_TARGET=$1 unshare --map-root-user --net --pid --fork --kill-child \
    sh -c 'ip link set lo up && "$@"' sh "${test_command[@]}" tests/cross
}

# The projects need no NuGet package, so the only package source is an empty directory.
build_dotnet_project() {
  mkdir -p build/csharp/packages
  scripts/dotnet.sh build "$1" --configuration Release --artifacts-path "$PWD/build/csharp" --verbosity quiet \
    --source "$PWD/build/csharp/packages" --disable-build-servers -p:NuGetAudit=false
}

build_unity_package() {
  local package=build/unity/org.viewcast.unity
  build_dotnet_project bindings/csharp
  build_foreign_target windows
  mkdir -p $package/Plugins/x86_64
  cp -r bindings/unity/. $package
  cp build/csharp/bin/Viewcast.Managed/release/Viewcast.Managed.{dll,xml} $package/Plugins
  cp --dereference build/windows/*.dll build/libviewcast{,-rgbd}.so $package/Plugins/x86_64
  echo "$PWD/$package"
}

build_realsense_driver() {
  local prefix
  prefix=$(scripts/install_conda_package.sh librealsense 2.56)
  cmake -S drivers/realsense -B build/realsense -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_PREFIX_PATH="$prefix" \
    -DCMAKE_INSTALL_PREFIX=/usr
  cmake --build build/realsense --target package
  ln -sf realsense/viewcast-realsense build/viewcast-realsense
}

build_gstreamer_plugin() {
  scripts/install_packages.sh bindings/gstreamer/debian-packages.txt
  cmake -S bindings/gstreamer -B build/gstreamer -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_INSTALL_PREFIX=/usr \
    -Dviewcast_DIR="$PWD/build/export" -DCMAKE_LIBRARY_OUTPUT_DIRECTORY="$PWD/build/gstreamer/plugins"
  cmake --build build/gstreamer --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}" --target package
  export GST_PLUGIN_PATH=$PWD/build/gstreamer/plugins
}

case $1 in
  windows | aarch64) build_foreign_target "$1" ;;
  csharp) build_dotnet_project bench/sdk/csharp ;;
  unity) build_unity_package ;;
  realsense) build_realsense_driver ;;
  gstreamer) build_gstreamer_plugin ;;
esac
[[ ${2:-} == test ]] || exit 0
[[ $1 != csharp ]] || build_dotnet_project tests/csharp
case $1 in
  windows | aarch64) test_foreign_target "$1" ;;
  *) LD_LIBRARY_PATH=$PWD/build "${test_command[@]}" "tests/$1" ;;
esac

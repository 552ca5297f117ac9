// Makes files and directory entries survive a power failure. Each function throws std::system_error.
#pragma once

#include <filesystem>

#include "platform/files/file_descriptor.h"

namespace viewcast {

// Reports the write errors that the kernel deferred. Does nothing for a pipe, socket or terminal.
void sync_file(int descriptor);
// Unlike the destructor of `file`, reports errors. Network file systems defer write errors until close().
void close_file(FileDescriptor file);
// Synchronizes the directory entry of `path`.
void sync_parent_directory(const std::filesystem::path& path);
// Synchronizes all files and entries of the file system of `directory`. For many files, it is faster than sync_file().
void sync_file_system(const std::filesystem::path& directory);
// Like std::filesystem::create_directories(), and synchronizes the entry of each directory that it creates.
bool create_synced_directories(const std::filesystem::path& path);

}  // namespace viewcast

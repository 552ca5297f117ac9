// An output that appears under its name only when it is whole. Until then it is NAME.RANDOM.partial, which only a
// killed process leaves behind.
#pragma once

#include <filesystem>

namespace viewcast::recording {

class PendingFile {
 public:
  // Creates nothing. Throws InputError if `path` exists, or its directory does not.
  explicit PendingFile(std::filesystem::path path);
  PendingFile(const PendingFile&) = delete;
  PendingFile& operator=(const PendingFile&) = delete;
  // Removes the temporary file.
  ~PendingFile();

  // The caller creates and writes this file.
  [[nodiscard]] const std::filesystem::path& get_temporary_path() const { return temporary_path_; }
  // Synchronizes the file, and gives it its name. Throws InputError if another process has taken that name meanwhile,
  // and std::system_error.
  void commit_file();

 private:
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
};

// The same for the files of a directory, which are in its subdirectory export.partial until they are all written.
class PendingDirectory {
 public:
  // Creates the directories. Throws InputError if that fails, or `path` is not empty.
  explicit PendingDirectory(std::filesystem::path path);
  PendingDirectory(const PendingDirectory&) = delete;
  PendingDirectory& operator=(const PendingDirectory&) = delete;
  // Removes the subdirectory with its files.
  ~PendingDirectory();

  [[nodiscard]] const std::filesystem::path& get_temporary_path() const { return temporary_path_; }
  // Synchronizes the files, and moves them to `path`. Throws std::system_error.
  void commit_files();

 private:
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
};

// Throws InputError as the constructor of PendingFile does.
void check_new_file(const std::filesystem::path& path);

}  // namespace viewcast::recording

#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace viewcast {

// Returns `result`, or throws std::system_error from errno if it is negative.
template <typename Result>
Result check_system_call(Result result, const char* call_name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call_name);
  return result;
}

// Owns a descriptor; -1 stands for none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_;
};

}  // namespace viewcast

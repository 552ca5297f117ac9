#include "tools/space/space_history.h"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "platform/files/file_descriptor.h"
#include "platform/files/read_file.h"
#include "platform/security/content_hash.h"
#include "platform/security/private_file.h"

namespace viewcast {
namespace {

constexpr const char* kFileName = "history.txt";
constexpr size_t kMaxFileSize = size_t{32} << 20;

std::string format_token_line(std::string_view site_name, std::string_view token) {
  return fmt::format("token {} {}", site_name, format_hash(token));
}

std::string format_token_file_line(std::string_view site_name, int64_t birth_time_ns) {
  return fmt::format("token-file {} {}", site_name, birth_time_ns);
}

std::string format_bundled_copy_line(int64_t birth_time_ns) {
  return fmt::format("bundled-copy {}", birth_time_ns);
}

std::string format_machine_line(CredentialSerial serial, std::string_view address) {
  return fmt::format("machine {} {}", format_serial(serial), address);
}

}  // namespace

std::string generate_random_text() {
  std::array<uint8_t, 32> bytes{};
  check_system_call(getentropy(bytes.data(), bytes.size()), "getentropy");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

AuthorityHistory AuthorityHistory::load_file(const std::filesystem::path& directory) {
  AuthorityHistory history;
  if (directory.empty() || !std::filesystem::exists(directory / kFileName)) return history;
  std::istringstream stream(read_file(directory / kFileName, kMaxFileSize));
  for (std::string line; std::getline(stream, line);) history.lines_.insert(line.substr(0, line.find('\r')));
  return history;
}

void AuthorityHistory::store_file(const std::filesystem::path& directory) const {
  if (lines_ == load_file(directory).lines_) return;
  write_private_file(directory / kFileName, fmt::format("{}\n", fmt::join(lines_, "\n")));
}

void AuthorityHistory::add_replaced_token(std::string_view site_name, std::string_view token) {
  lines_.insert(format_token_line(site_name, token));
}

bool AuthorityHistory::has_replaced_token(std::string_view site_name, std::string_view token) const {
  return lines_.contains(format_token_line(site_name, token));
}

void AuthorityHistory::add_bundled_copy(int64_t birth_time_ns) {
  lines_.insert(format_bundled_copy_line(birth_time_ns));
}

bool AuthorityHistory::has_bundled_copy(int64_t birth_time_ns) const {
  return lines_.contains(format_bundled_copy_line(birth_time_ns));
}

void AuthorityHistory::add_token_file(std::string_view site_name, int64_t birth_time_ns) {
  lines_.insert(format_token_file_line(site_name, birth_time_ns));
}

bool AuthorityHistory::has_token_file(std::string_view site_name, int64_t birth_time_ns) const {
  return lines_.contains(format_token_file_line(site_name, birth_time_ns));
}

void AuthorityHistory::add_machine(CredentialSerial serial, std::string_view address) {
  lines_.insert(format_machine_line(serial, address));
}

std::vector<std::string> AuthorityHistory::list_machines(CredentialSerial serial) const {
  const std::string prefix = format_machine_line(serial, "");
  std::vector<std::string> addresses;
  for (auto line = lines_.lower_bound(prefix); line != lines_.end() && line->starts_with(prefix); ++line)
    addresses.push_back(line->substr(prefix.size()));
  return addresses;
}

}  // namespace viewcast

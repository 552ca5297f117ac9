// Keeps the AirSwitch's ledger in one file, SITE-gateway-INDEX.air: a line that names the format, an XXH64 checksum in
// hexadecimal, the ledger, and a trailer with the AirFileOwner. The checksum covers the last two. A file that release
// 0.3.0 wrote has no trailer.
#pragma once

#include <filesystem>

#include "core/privacy/air_switch.h"
#include "daemon/gateway_host/state_file_writer.h"

namespace viewcast {

// What identifies a gateway's files after its site is renamed.
struct AirFileOwner {
  std::string address;
  std::string configuration_path;  // Absolute.
  std::set<SiteId> peer_sites;     // None of them is an earlier name of this site.
};

class AirFile {
 public:
  // Restores air_switch from `path`, and from the files beside it that the site stored under another gateway index.
  //
  // A newer file of another site may be from before a rename, so its `off` commands apply too. It is ignored if that
  // site is a peer, or if this site already has a file and the trailer names another owner. A new file that is
  // damaged or unreadable counts as an `off` for the whole site.
  AirFile(TimePoint now, const std::filesystem::path& path, AirSwitch& air_switch, AirFileOwner owner);
  // Finishes the pending writes.
  ~AirFile();

  // Returns the time of the next call.
  TimePoint advance(TimePoint now);

  // Why the newest write failed. Empty after one that succeeded.
  [[nodiscard]] const std::string& get_write_error() const { return write_error_; }
  std::vector<std::string> take_log_lines() { return std::exchange(log_lines_, {}); }

 private:
  void restore_own_file(TimePoint now, const std::filesystem::path& path, bool is_new);
  void restore_other_file(TimePoint now, const std::filesystem::path& path, bool has_own_file);
  void start_off_air(TimePoint now, std::string_view problem);
  void request_write();

  AirSwitch& air_switch_;
  SiteId site_;
  AirFileOwner owner_;
  StateFileWriter writer_;
  bool is_write_pending_ = false;
  std::string write_error_;
  std::vector<std::string> log_lines_;
};

}  // namespace viewcast

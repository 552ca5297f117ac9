// Keeps the AirSwitch's ledgers in one file: a line that names the format, an XXH64 checksum in hexadecimal, the
// bytes, and a trailer that the checksum covers and that release 0.3.0 ignores. The trailer has the machine's boot id
// and the file's birth time, from which the next start tells the AirStateOrigin, and the AirFileOwner.
#pragma once

#include <filesystem>

#include "core/privacy/air_switch.h"
#include "core/session/revocation_set.h"
#include "daemon/gateway_host/state_file_writer.h"

namespace viewcast {

// Describes AirSwitch::refuses_outside_viewers.
inline constexpr std::string_view kIsolationNotice =
    "this gateway may have missed an `air off`, so it refuses outside viewers until another gateway answers, or until "
    "`air on`";

// What identifies a gateway's files after its site is renamed.
struct AirFileOwner {
  std::string address;
  std::string configuration_path;  // Absolute.
  bool owns_directory = false;     // No other gateway uses the state directory.
  std::set<SiteId> peer_sites;     // None of them is an earlier name of this site.
  CredentialSerial serial = CredentialSerial::kNone;
};

class AirFile {
 public:
  // Restores air_switch from `path`, and from the files beside it that the site stored under another gateway index
  // or another spelling of its name. The `off` commands in another site's file also apply if it was stored at
  // owner.address, because the site was then renamed. So do those in a file of owner.configuration_path, and those in
  // a file of release 0.3.0 that is newer than the site's own. Such a file counts as an `off` if it is damaged,
  // or if it is unreadable and the user or the directory is the gateway's own.
  AirFile(TimePoint now, const std::filesystem::path& path, AirSwitch& air_switch, AirFileOwner owner);
  // Finishes the pending writes.
  ~AirFile();

  // Returns the time of the next call.
  TimePoint advance(TimePoint now);

  // Why the newest write failed. Empty after one that succeeded.
  [[nodiscard]] const std::string& get_write_error() const { return write_error_; }
  std::vector<std::string> take_log_lines() { return std::exchange(log_lines_, {}); }

 private:
  // Returns nullopt if the file is damaged.
  std::optional<AirStateOrigin> restore_file(TimePoint now, const std::filesystem::path& path);
  [[nodiscard]] std::string append_origin(ByteSpan bytes) const;
  // Returns true if `path` was stored by owner_, and has an `off` in force.
  bool repeat_off_commands(TimePoint now, const std::filesystem::path& path, bool is_newest_file);
  // Blocks until the state is synced. Returns whether it is.
  bool store_state(const std::filesystem::path& path);
  void rename_damaged_files(std::span<const std::filesystem::path> paths);
  void remove_addresses(std::span<const std::filesystem::path> paths);
  void request_write();

  AirSwitch& air_switch_;
  std::string boot_id_;
  AirFileOwner owner_;
  StateFileWriter writer_;
  bool is_write_pending_ = false;
  bool was_off_for_missing_state_ = false;
  bool was_refusing_outside_viewers_ = false;
  bool was_isolated_after_restart_ = false;
  bool was_refused_ = false;
  std::string write_error_;
  std::vector<std::string> log_lines_;
};

}  // namespace viewcast

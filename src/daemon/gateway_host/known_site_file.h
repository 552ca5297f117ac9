// Stores the other sites of the space, so that a site that is down stays in the status after this gateway's restart,
// until it is revoked. The file grants no access, so a damaged or unwritable one is no error.
#pragma once

#include "core/gateway/membership.h"
#include "daemon/gateway_host/state_file_writer.h"

namespace viewcast {

class KnownSiteFile {
 public:
  // The records of running sites arrive within this time, so a start does not report those sites as unknown.
  static constexpr Duration kRestoreDelay = 10s;

  KnownSiteFile(TimePoint now, const std::filesystem::path& path);

  // After kRestoreDelay, passes the stored sites to `membership` once, and stores each change of its sites. Does not
  // wait for the disk.
  void update_sites(TimePoint now, Membership& membership);

 private:
  TimePoint restore_time_;
  bool is_restored_ = false;
  ByteVector stored_bytes_;  // An encoded KnownSites.
  StateFileWriter writer_;
};

}  // namespace viewcast

// Stores the credentials of other sites' gateways, so that a site that is down can still be removed from the space when
// it is revoked after this gateway's restart, and stays in the status until then. The file grants no access, so a
// damaged or unwritable one is no error.
#pragma once

#include "core/gateway/gateway.h"
#include "daemon/gateway_host/state_file_writer.h"

namespace viewcast {

class PeerCredentialFile {
 public:
  // A running site may have replaced its stored credentials. Its sessions open within this time, and take precedence.
  static constexpr Duration kRestoreDelay = 10s;

  PeerCredentialFile(TimePoint now, const std::filesystem::path& path);

  // After kRestoreDelay, passes the stored credentials to `gateway` once, and stores each change of its credentials.
  // Does not wait for the disk.
  void update_credentials(TimePoint now, Gateway& gateway);

 private:
  TimePoint restore_time_;
  bool is_restored_ = false;
  ByteVector stored_bytes_;  // An encoded GatewayCredentials.
  StateFileWriter writer_;
};

// Adds each site that has credentials in `membership`, but no record in its directory, to status.unknown_site_names.
void add_absent_sites(GatewayStatus& status, const Membership& membership);

}  // namespace viewcast

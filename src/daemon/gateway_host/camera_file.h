// Stores which cameras without a pose have connected, so that the status still misses them after a restart. Each line
// has a camera's index, and the serial and revocation ids of its credential. A camera is forgotten once that is
// revoked, or it has a pose. The file only serves diagnosis, so a damaged or unwritable one is no error.
#pragma once

#include <map>

#include "core/gateway/gateway.h"
#include "core/session/security_provider.h"
#include "daemon/gateway_host/state_file_writer.h"

namespace viewcast {

class CameraFile {
 public:
  explicit CameraFile(const std::filesystem::path& path);

  // Adds the connected cameras of `gateway`, and passes all stored ones to it. Does not wait for the disk.
  void update_cameras(Gateway& gateway, const SiteLayout& layout, const SecurityProvider& security);

 private:
  std::map<uint16_t, std::pair<CredentialSerial, std::vector<RevocationId>>> credentials_;  // By camera index.
  StateFileWriter writer_;
};

}  // namespace viewcast

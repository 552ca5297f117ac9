#include "daemon/gateway_host/camera_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace viewcast {

CameraFile::CameraFile(const std::filesystem::path& path) : writer_(path) {
  std::ifstream stream(path);
  for (std::string line; credentials_.size() < kMaxCamerasPerSite && std::getline(stream, line);) {
    std::istringstream fields(line);
    uint16_t camera_index = 0;
    uint64_t serial = 0;
    if (!(fields >> camera_index >> serial)) break;
    std::vector<RevocationId> ids;
    for (uint32_t id = 0; fields >> id;) ids.push_back(RevocationId{id});
    credentials_[camera_index] = {CredentialSerial{serial}, std::move(ids)};
  }
}

void CameraFile::update_cameras(Gateway& gateway, const SiteLayout& layout, const SecurityProvider& security) {
  const auto stored_credentials = credentials_;
  for (const auto& [identity, serial] : gateway.list_camera_credentials()) {
    credentials_[identity.index] = {serial, identity.revocation_ids};
  }
  std::erase_if(credentials_, [&](const auto& entry) {
    const auto& [serial, ids] = entry.second;
    const Identity camera{
        .role = Role::kCamera, .site_name = layout.site_name, .index = entry.first, .revocation_ids = ids};
    return security.is_revoked({camera, serial}) ||
           std::ranges::count(layout.cameras, entry.first, &CameraLayout::camera_index) > 0;
  });
  std::vector<uint16_t> camera_indexes;
  std::string text;
  for (const auto& [camera_index, credential] : credentials_) {
    camera_indexes.push_back(camera_index);
    text += fmt::format("{} {}", camera_index, static_cast<uint64_t>(credential.first));
    for (const RevocationId id : credential.second) text += fmt::format(" {}", static_cast<uint32_t>(id));
    text += '\n';
  }
  gateway.set_expected_cameras(std::move(camera_indexes));
  if (credentials_ != stored_credentials) writer_.request_write(std::move(text));
}

}  // namespace viewcast

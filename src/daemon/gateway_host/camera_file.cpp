#include "daemon/gateway_host/camera_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

namespace viewcast {

CameraFile::CameraFile(const std::filesystem::path& path) : writer_(path) {
  std::ifstream stream(path);
  uint16_t camera_index = 0;
  for (uint64_t serial = 0; serials_.size() < kMaxCamerasPerSite && stream >> camera_index >> serial;) {
    serials_[camera_index] = CredentialSerial{serial};
  }
}

void CameraFile::update_cameras(Gateway& gateway, const SiteLayout& layout, const SecurityProvider& security) {
  const std::map<uint16_t, CredentialSerial> stored_serials = serials_;
  for (const auto& [identity, serial] : gateway.list_camera_credentials()) serials_[identity.index] = serial;
  std::erase_if(serials_, [&](const auto& entry) {
    return security.is_revoked({{Role::kCamera, layout.site_name, entry.first}, entry.second}) ||
           std::ranges::count(layout.cameras, entry.first, &CameraLayout::camera_index) > 0;
  });
  std::vector<uint16_t> camera_indexes;
  std::string text;
  for (const auto& [camera_index, serial] : serials_) {
    camera_indexes.push_back(camera_index);
    text += fmt::format("{} {}\n", camera_index, static_cast<uint64_t>(serial));
  }
  gateway.set_expected_cameras(std::move(camera_indexes));
  if (serials_ != stored_serials) writer_.request_write(std::move(text));
}

}  // namespace viewcast

// A camera that films its site's procedural dancers and returns depth-plus-colour payloads.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "wire/client_messages.h"

namespace viewcast {

class PayloadEncoder;

class FigureCamera {
 public:
  static constexpr int kMinImageHeight = 16;
  static constexpr int kMaxImageHeight = 360;

  FigureCamera(SiteLayout site, const CameraLayout& camera);
  ~FigureCamera();

  // Cameras of one site show the same pose if they pass the same `time_seconds`. The resolution follows `max_size`:
  // the result exceeds it only at kMinImageHeight, where a payload has about 800 bytes.
  ByteVector capture_payload(double time_seconds, size_t max_size);

 private:
  SiteLayout site_;
  CameraLayout camera_;
  std::unique_ptr<PayloadEncoder> encoder_;
  int image_height_ = kMaxImageHeight;
};

}  // namespace viewcast

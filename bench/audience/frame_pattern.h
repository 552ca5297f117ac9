// Payloads that any process can verify byte by byte. A payload is its label, followed by a part of a fixed pseudorandom
// sequence that the label selects.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <optional>
#include <random>
#include <span>
#include <vector>

namespace viewcast {

inline constexpr size_t kMaxPatternSize = 1 << 20;

struct PayloadLabel {
  int64_t capture_time_us = 0;  // Unix time, so that it is valid on other machines.
  uint32_t size = 0;            // Of the payload, from sizeof(PayloadLabel) to kMaxPatternSize.
  uint16_t studio_index = 0;
  uint8_t camera_index = 0;
  uint8_t layer_index = 0;
};

// Unix time less CLOCK_MONOTONIC. A time daemon slews both clocks alike, so only a step changes it.
inline std::chrono::microseconds get_unix_time_offset() {
  static const auto offset = std::chrono::duration_cast<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch() - std::chrono::steady_clock::now().time_since_epoch());
  return offset;
}

inline std::span<const uint8_t> select_pattern(const PayloadLabel& label) {
  constexpr size_t kOffsetCount = 65521;
  static const std::vector<uint8_t> sequence = [] {
    std::vector<uint8_t> bytes(kMaxPatternSize + kOffsetCount);
    std::ranges::generate(bytes, std::mt19937(1));  // NOLINT(cert-msc32-c,cert-msc51-cpp): all processes must agree.
    return bytes;
  }();
  const auto key = static_cast<uint64_t>(label.capture_time_us) + (uint64_t{label.studio_index} * 7919) +
                   (uint64_t{label.camera_index} * 131) + label.layer_index;
  return std::span(sequence).subspan(key % kOffsetCount, label.size - sizeof(label));
}

inline std::vector<uint8_t> make_payload(const PayloadLabel& label) {
  std::vector<uint8_t> payload(label.size);
  std::memcpy(payload.data(), &label, sizeof(label));
  std::ranges::copy(select_pattern(label), payload.begin() + sizeof(label));
  return payload;
}

// Returns nothing unless `payload` is a result of make_payload.
inline std::optional<PayloadLabel> verify_payload(std::span<const uint8_t> payload) {
  PayloadLabel label;
  if (payload.size() < sizeof(label) || payload.size() > kMaxPatternSize) return std::nullopt;
  std::memcpy(&label, payload.data(), sizeof(label));
  if (label.size != payload.size()) return std::nullopt;
  const std::span<const uint8_t> pattern = select_pattern(label);
  if (std::memcmp(pattern.data(), payload.data() + sizeof(label), pattern.size()) != 0) return std::nullopt;
  return label;
}

}  // namespace viewcast

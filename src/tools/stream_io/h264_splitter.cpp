// Splits an H.264 Annex B byte stream into access units.
//
// A NAL unit ends at the next start code. After a slice, a new access unit begins with a delimiter, an SEI message, or
// a slice whose first_mb_in_slice is 0; arbitrary slice order is not supported. The first two bytes of a NAL unit
// decide that, so a frame is complete as soon as they arrive. Parameter sets and prefix NAL units may also stand
// between the slices of one picture (H.264 section 7.4.1.2.3), so they belong to the access unit of what follows them.
//
// A viewer may start at any key frame, so each IDR picture gets all parameter sets. Other pictures before the first
// such key frame cannot be decoded, and are dropped, as are the bytes before the first start code.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <map>
#include <utility>

#include "core/base/error.h"
#include "tools/stream_io/frame_splitter.h"

namespace viewcast {
namespace {

enum NalType : uint8_t {
  kSlice = 1,
  kPartitionA = 2,
  kIdrSlice = 5,
  kSei = 6,
  kSps = 7,
  kPps = 8,
  kDelimiter = 9,
  kSpsExtension = 13,
  kLastLeadingType = 18,
  kFirstUnspecifiedType = 24
};

constexpr std::array<uint8_t, 4> kStartCode = {0, 0, 0, 1};
constexpr size_t kShortStartCodeSize = 3;
constexpr size_t kNalPrefixSize = 2;
constexpr size_t kMaxParameterSetSize = 16'384;
constexpr size_t kMaxLeadingUnitCount = 512;  // More than all 32 SPS and 256 PPS.
constexpr std::string_view kContainerAdvice = "convert a container with: ffmpeg -i FILE -c:v copy -f h264 -";

uint8_t get_nal_type(ByteSpan nal) {
  return nal[0] & 0x1F;
}

bool is_access_unit_start(ByteSpan nal) {
  const uint8_t type = get_nal_type(nal);
  // The Exp-Golomb code of 0 is a single 1 bit.
  if (type == kSlice || type == kPartitionA || type == kIdrSlice) return nal.size() > 1 && (nal[1] & 0x80) != 0;
  return type == kSei || type == kDelimiter;
}

bool is_leading_type(uint8_t type) {
  return type == kSps || type == kPps || (type >= kSpsExtension && type <= kLastLeadingType);
}

// Only the first message of the SEI NAL unit is checked.
bool is_recovery_point(ByteSpan nal) {
  constexpr uint8_t kRecoveryPointType = 6;
  return get_nal_type(nal) == kSei && nal.size() > 1 && nal[1] == kRecoveryPointType;
}

// The id is an Exp-Golomb code of at most 17 bits. No emulation prevention byte can precede its end, because
// profile_idc and level_idc are not 0.
uint32_t parse_parameter_set_id(ByteSpan nal) {
  const bool is_sps = get_nal_type(nal) == kSps;
  const size_t offset = is_sps ? 4 : 1;
  const uint32_t max_id = is_sps ? 31 : 255;
  uint32_t bits = 0;
  for (size_t index = offset; index < offset + 4; ++index) bits = bits << 8 | (index < nal.size() ? nal[index] : 0);
  const int code_length = (2 * std::countl_zero(bits)) + 1;
  const uint32_t id = code_length <= 17 ? (bits >> (32 - code_length)) - 1 : UINT32_MAX;
  if (id > max_id || nal.size() > kMaxParameterSetSize) {
    throw InputError(fmt::format("a {} of {} bytes is malformed: expected an id up to {} and at most {} bytes",
                                 is_sps ? "SPS" : "PPS", nal.size(), max_id, kMaxParameterSetSize));
  }
  return id;
}

// `bytes` precede the first start code.
void reject_container(ByteSpan bytes) {
  struct Signature {
    std::string_view name;
    size_t offset;
    std::string_view text;
  };
  constexpr Signature kSignatures[] = {{"MP4", 4, "ftyp"},
                                       {"FLV", 0, "FLV\x01"},
                                       {"Matroska", 0, "\x1A\x45\xDF\xA3"},
                                       {"AVI", 0, "RIFF"},
                                       {"NUT", 0, "nut/"}};
  const std::string_view start(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  for (const auto& [name, offset, text] : kSignatures) {
    if (start.size() < offset || !start.substr(offset).starts_with(text)) continue;
    throw InputError(fmt::format("the input is {}, not H.264 Annex B; {}", name, kContainerAdvice));
  }
}

ByteSpan trim_trailing_zeros(ByteSpan bytes) {
  while (!bytes.empty() && bytes.back() == 0) bytes = bytes.first(bytes.size() - 1);
  return bytes;
}

void append_nal_unit(ByteVector& output, ByteSpan nal) {
  output.insert(output.end(), kStartCode.begin(), kStartCode.end());
  output.insert(output.end(), nal.begin(), nal.end());
}

class H264Splitter final : public FrameSplitter {
 public:
  explicit H264Splitter(FrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  void append_bytes(ByteSpan chunk) override {
    size_t search_offset = buffer_.size() - std::min(buffer_.size(), kShortStartCodeSize - 1);
    buffer_.insert(buffer_.end(), chunk.begin(), chunk.end());
    ByteSpan rest = buffer_;
    while (rest.size() >= search_offset + kShortStartCodeSize) {
      const auto* start_code = static_cast<const uint8_t*>(
          memmem(&rest[search_offset], rest.size() - search_offset, &kStartCode[1], kShortStartCodeSize));
      if (start_code == nullptr) break;
      const size_t nal_size = start_code - rest.data();
      add_nal_unit(trim_trailing_zeros(rest.first(nal_size)));
      has_start_code_ = true;
      rest = rest.subspan(nal_size + kShortStartCodeSize);
      search_offset = 0;
    }
    buffer_.erase(buffer_.begin(), buffer_.end() - std::ssize(rest));
    check_frame_size(access_unit_.payload.size() + buffer_.size());
    if (!has_start_code_) {
      reject_container(buffer_);
    } else if (buffer_.size() >= kNalPrefixSize && is_access_unit_start(buffer_)) {
      finish_access_unit();
    }
  }

  void finish_stream() override {
    add_nal_unit(trim_trailing_zeros(buffer_));
    finish_access_unit();
    if (!has_keyframe_) throw InputError("the input has no IDR picture that follows an SPS and a PPS");
  }

  [[nodiscard]] bool has_pending_picture() const override {
    return has_slice_ || (has_start_code_ && !buffer_.empty() && get_nal_type(buffer_) <= kIdrSlice);
  }

 private:
  void add_nal_unit(ByteSpan nal) {
    if (nal.empty()) return;
    if (!has_start_code_) return reject_container(nal);
    const uint8_t type = get_nal_type(nal);
    if ((nal[0] & 0x80) != 0 || type == 0 || type >= kFirstUnspecifiedType) {
      throw InputError(
          fmt::format("NAL unit header = {:#04x} is not H.264; check the codec, or {}", nal[0], kContainerAdvice));
    }
    if (has_slice_ && is_leading_type(type) && leading_units_.size() < kMaxLeadingUnitCount &&
        nal.size() <= kMaxParameterSetSize) {
      leading_units_.emplace_back(nal.begin(), nal.end());
      return;
    }
    if (is_access_unit_start(nal)) finish_access_unit();
    for (const ByteVector& unit : std::exchange(leading_units_, {})) store_nal_unit(unit);
    store_nal_unit(nal);
  }

  void store_nal_unit(ByteSpan nal) {
    const uint8_t type = get_nal_type(nal);
    if (type == kSps || type == kPps) {
      (type == kSps ? sequence_sets_ : picture_sets_)[parse_parameter_set_id(nal)].assign(nal.begin(), nal.end());
    }
    if (type == kDelimiter) {
      delimiter_.clear();
      append_nal_unit(delimiter_, nal);
    } else {
      append_nal_unit(type == kSps || type == kPps ? inline_sets_ : access_unit_.payload, nal);
    }
    has_slice_ |= type <= kIdrSlice;
    access_unit_.is_recovery_point |= is_recovery_point(nal);
    access_unit_.is_keyframe |= type == kIdrSlice;
    check_frame_size(access_unit_.payload.size() + inline_sets_.size());
  }

  // Does nothing until the access unit has a slice.
  void finish_access_unit() {
    if (!std::exchange(has_slice_, false)) return;
    EncodedFrame frame = std::exchange(access_unit_, {});
    ByteVector prefix = std::exchange(delimiter_, {});
    if (frame.is_keyframe) {
      for (const auto& [id, nal] : sequence_sets_) append_nal_unit(prefix, nal);
      for (const auto& [id, nal] : picture_sets_) append_nal_unit(prefix, nal);
      has_keyframe_ |= !sequence_sets_.empty() && !picture_sets_.empty();
    } else {
      prefix.insert(prefix.end(), inline_sets_.begin(), inline_sets_.end());
    }
    inline_sets_.clear();
    frame.payload.insert(frame.payload.begin(), prefix.begin(), prefix.end());
    check_frame_size(frame.payload.size());
    if (has_keyframe_) on_frame_(std::move(frame));
  }

  FrameHandler on_frame_;
  ByteVector buffer_;  // The incomplete NAL unit, without its start code.
  // The access unit in progress, in the order of output.
  ByteVector delimiter_;
  ByteVector inline_sets_;
  EncodedFrame access_unit_;
  std::vector<ByteVector> leading_units_;  // After a slice, until the next NAL unit shows their access unit.
  std::map<uint32_t, ByteVector> sequence_sets_;
  std::map<uint32_t, ByteVector> picture_sets_;
  bool has_start_code_ = false;
  bool has_slice_ = false;
  bool has_keyframe_ = false;
};

}  // namespace

std::unique_ptr<FrameSplitter> create_h264_splitter(FrameHandler on_frame) {
  return std::make_unique<H264Splitter>(std::move(on_frame));
}

}  // namespace viewcast

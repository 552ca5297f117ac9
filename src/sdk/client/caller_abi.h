// Reads and writes the C API's structs in the sizes that the calling program was compiled with.
//
// A struct grows only at its end, and a zero in a new field selects the earlier behaviour. The first field that a
// release appends must lie past the previous size, not in its tail padding, which an older caller leaves undefined.
#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <vector>

#include "core/base/units.h"
#include "sdk/client/api_errors.h"
#include "viewcast/viewcast.h"

namespace viewcast {

// Throws InputError for a count past max_count, or a null array that is not empty.
void check_array(const char* name, const void* values, size_t count, size_t max_count);

// 0 for a rate that a peer has sent and that the C API cannot state.
constexpr uint64_t to_api_rate(BitRate rate) {
  return rate.to_bps() > 0 && rate.to_bps() < 0x1p63 ? static_cast<uint64_t>(rate.to_bps()) : 0;
}

class CallerAbi {
 public:
  // Of a caller that was compiled with this library's header.
  CallerAbi();
  // Throws InputError if `sizes` is null or of a later version.
  explicit CallerAbi(const viewcast_struct_sizes* sizes);

  [[nodiscard]] bool has_stage_yaw() const {
    return sizes_.site_layout > offsetof(viewcast_site_layout, stage_yaw_radians);
  }

  // These throw InputError for a null pointer, or a count past max_count.
  template <typename T>
  [[nodiscard]] T read_struct(const T* source, const char* name) const {
    T value{};
    std::memcpy(&value, &require_argument(source, name), get_size(source));
    return value;
  }
  template <typename T>
  void write_struct(T* destination, const char* name, const T& value) const {
    std::memcpy(&require_argument(destination, name), &value, get_size(destination));
  }
  template <typename T>
  [[nodiscard]] std::vector<T> read_array(const char* name, const T* source, size_t count, size_t max_count) const {
    check_array(name, source, count, max_count);
    const size_t size = get_size(source);
    std::vector<T> values(count);
    for (size_t index = 0; index < count; ++index) {
      std::memcpy(&values[index], reinterpret_cast<const std::byte*>(source) + (index * size), size);
    }
    return values;
  }

  // Rearranges `values` in place into an array that the caller can index. Returns it, or null if it is empty.
  template <typename T>
  const T* pack_array(std::vector<T>& values) const {
    const size_t size = get_size(values.data());
    for (size_t index = 1; index < values.size(); ++index) {
      std::memmove(reinterpret_cast<std::byte*>(values.data()) + (index * size), &values[index], size);
    }
    return values.empty() ? nullptr : values.data();
  }

 private:
  size_t get_size(const viewcast_publisher_options* /*type*/) const { return sizes_.publisher_options; }
  size_t get_size(const viewcast_layer* /*type*/) const { return sizes_.layer; }
  size_t get_size(const viewcast_outgoing_frame* /*type*/) const { return sizes_.outgoing_frame; }
  size_t get_size(const viewcast_publisher_status* /*type*/) const { return sizes_.publisher_status; }
  size_t get_size(const viewcast_viewer_options* /*type*/) const { return sizes_.viewer_options; }
  size_t get_size(const viewcast_viewpoint* /*type*/) const { return sizes_.viewpoint; }
  size_t get_size(const viewcast_camera_layout* /*type*/) const { return sizes_.camera_layout; }
  size_t get_size(const viewcast_site_layout* /*type*/) const { return sizes_.site_layout; }
  size_t get_size(const viewcast_frame* /*type*/) const { return sizes_.frame; }
  size_t get_size(const viewcast_event* /*type*/) const { return sizes_.event; }
  size_t get_size(const viewcast_viewer_status* /*type*/) const { return sizes_.viewer_status; }
  size_t get_size(const viewcast_layer_advice* /*type*/) const { return sizes_.layer_advice; }

  viewcast_struct_sizes sizes_{};
};

// The body of both create functions.
template <typename Handle, typename Options>
viewcast_result create_handle(const Options* options, const viewcast_struct_sizes* sizes, Handle** handle) {
  if (options == nullptr || handle == nullptr) {
    return report_error(VIEWCAST_ERROR_INVALID_ARGUMENT, "options or the pointer to the handle is NULL");
  }
  *handle = nullptr;
  const auto create = [&] {
    const CallerAbi abi(sizes);
    *handle = std::make_unique<Handle>(abi, abi.read_struct(options, "options")).release();
  };
  return guard_call(create, VIEWCAST_ERROR_CONFIGURATION);
}

}  // namespace viewcast

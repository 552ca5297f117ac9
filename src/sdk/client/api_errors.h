// Turns exceptions into the C API's result codes and per-thread message.
#pragma once

#include <exception>
#include <string>

#include "core/base/error.h"
#include "viewcast/viewcast.h"

namespace viewcast {

inline constexpr const char* kReplacedMessage = "a newer publisher with the same credential has replaced this one";

viewcast_result report_error(viewcast_result result, const char* message) noexcept;

// Runs `call`, which returns nothing or a result. An InputError becomes `input_error`.
template <typename Call>
viewcast_result guard_call(Call call, viewcast_result input_error = VIEWCAST_ERROR_INVALID_ARGUMENT) noexcept {
  try {
    if constexpr (std::is_void_v<decltype(call())>) {
      call();
      return VIEWCAST_OK;
    } else {
      return call();
    }
  } catch (const InputError& error) {
    return report_error(input_error, error.what());
  } catch (const std::exception& error) {
    return report_error(VIEWCAST_ERROR_SYSTEM, error.what());
  }
}

// Throws InputError if `pointer` is null.
template <typename T>
T& require_argument(T* pointer, const char* name) {
  if (pointer == nullptr) throw InputError(std::string(name) + " is NULL");
  return *pointer;
}

}  // namespace viewcast

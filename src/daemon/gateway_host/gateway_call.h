#pragma once

#include <future>
#include <memory>
#include <optional>

#include "platform/runtime/udp_host.h"

namespace viewcast {

inline constexpr Duration kGatewayCallTimeout = 1s;

// Runs function(now) on the thread of `host`. Returns nothing after kGatewayCallTimeout; the function may still run.
// Returns nothing at once if `host` drops the task.
template <typename Function, typename Result = std::invoke_result_t<Function, TimePoint>>
std::optional<Result> call_on_gateway_thread(UdpHost& host, Function function) {
  auto result = std::make_shared<std::promise<Result>>();
  std::future<Result> future = result->get_future();
  host.post_task([function = std::move(function), result = std::move(result)](TimePoint now) {
    result->set_value(function(now));
  });
  if (future.wait_for(kGatewayCallTimeout) != std::future_status::ready) return std::nullopt;
  try {
    return future.get();
  } catch (const std::future_error&) {
    return std::nullopt;
  }
}

}  // namespace viewcast

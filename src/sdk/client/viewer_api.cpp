// The viewer's half of the C API.
#include "platform/runtime/poll_timer.h"
#include "sdk/client/api_errors.h"
#include "sdk/client/socket_host.h"
#include "sdk/client/viewer_conversion.h"
#include "sdk/client/viewer_endpoint.h"
#include "sdk/client/viewer_storage.h"

using namespace viewcast;  // NOLINT(google-build-using-namespace): the C API is in the global namespace.

struct viewcast_viewer {  // NOLINT(readability-identifier-naming): a type of the C API.
  viewcast_viewer(const ClientHost& host, const viewcast_viewer_options& options) : endpoint(host, options, nullptr) {}
  viewcast_viewer(const CallerAbi& caller_abi, const viewcast_viewer_options& options)
      : abi(caller_abi),
        socket_host(std::make_unique<SocketHost>(options.connection)),
        poll_timer(std::make_unique<PollTimer>()),
        endpoint(socket_host->get_client_host(), options, [this](TimePoint time) { poll_timer->set_time(time); }) {
    socket_host->start_thread(endpoint);
  }

  CallerAbi abi;
  // Both are null for a hosted viewer.
  std::unique_ptr<SocketHost> socket_host;
  std::unique_ptr<PollTimer> poll_timer;
  ViewerEndpoint endpoint;
  EventStorage event_storage{abi};
  LayoutStorage layout_storage{abi};
};

namespace {

// `change` takes the core and the time, and returns an error message or nothing.
template <typename Change>
viewcast_result change_view(viewcast_viewer* viewer, Change change) {
  return guard_call([&] {
    {
      ViewerEndpoint& endpoint = require_argument(viewer, "viewer").endpoint;
      const auto lock = endpoint.lock_state();
      const TimePoint now = endpoint.get_time();
      if (const auto error = change(endpoint.get_core(), now)) throw InputError(*error);
      endpoint.update_poll_time(now);
    }
    if (viewer->socket_host) viewer->socket_host->request_advance();
  });
}

}  // namespace

viewcast_viewer* viewcast::create_hosted_viewer(const ClientHost& host, const viewcast_viewer_options& options) {
  return std::make_unique<viewcast_viewer>(host, options).release();
}

Endpoint& viewcast::get_endpoint(viewcast_viewer& viewer) {
  return viewer.endpoint;
}

TimePoint viewcast::get_next_poll_time(viewcast_viewer& viewer) {
  const auto lock = viewer.endpoint.lock_state();
  return viewer.endpoint.get_core().get_next_poll_time(viewer.endpoint.get_time());
}

const char* viewcast_get_reason_name(viewcast_reason reason) {
  return get_reason_name(static_cast<RefusalReason>(reason));
}

const char* viewcast_get_cause_name(viewcast_cause cause) {
  return get_cause_name(static_cast<RefusalCause>(cause));
}

viewcast_result viewcast_viewer_create_with_sizes(const viewcast_viewer_options* options,
                                                  const viewcast_struct_sizes* sizes, viewcast_viewer** viewer) {
  return create_handle(options, sizes, viewer);
}

void viewcast_viewer_destroy(viewcast_viewer* viewer) {
  const std::unique_ptr<viewcast_viewer> owner(viewer);
  if (!owner || !owner->socket_host) return;
  owner->socket_host->stop_thread();
}

int64_t viewcast_viewer_get_time_us(viewcast_viewer* viewer) {
  return viewer->endpoint.get_api_time_us();
}

viewcast_result viewcast_viewer_set_ranking(viewcast_viewer* viewer, const char* const* streams, size_t stream_count) {
  return change_view(viewer, [&](ViewerCore& core, TimePoint now) {
    return core.set_ranking(now, convert_stream_names(streams, stream_count));
  });
}

viewcast_result viewcast_viewer_set_pose(viewcast_viewer* viewer, const viewcast_viewpoint* viewpoint) {
  return change_view(viewer, [&](ViewerCore& core, TimePoint now) {
    return core.set_viewpoint(now, convert_viewpoint(viewer->abi.read_struct(viewpoint, "viewpoint")));
  });
}

viewcast_result viewcast_viewer_set_layout(viewcast_viewer* viewer, const viewcast_site_layout* sites,
                                           size_t site_count) {
  return change_view(viewer, [&](ViewerCore& core, TimePoint now) {
    return core.set_layout(now,
                           viewer->layout_storage.restore_stage_yaws(convert_layout(viewer->abi, sites, site_count)));
  });
}

viewcast_result viewcast_viewer_get_layout(viewcast_viewer* viewer, const viewcast_site_layout** sites,
                                           size_t* site_count) {
  const viewcast_result result = change_view(viewer, [&](ViewerCore& core, TimePoint /*now*/) {
    core.request_layout();
    require_argument(sites, "sites") = viewer->layout_storage.store_layout(core.get_layout());
    require_argument(site_count, "site_count") = core.get_layout().sites.size();
    return std::optional<std::string>();
  });
  return result == VIEWCAST_OK && *site_count == 0 ? VIEWCAST_NO_EVENT : result;
}

viewcast_result viewcast_viewer_get_stage_yaw(viewcast_viewer* viewer, const char* site_name, float* yaw_radians) {
  const SiteLayout* site = nullptr;
  const viewcast_result result = change_view(viewer, [&](ViewerCore& /*core*/, TimePoint /*now*/) {
    site = viewer->layout_storage.find_site(&require_argument(site_name, "site_name"));
    require_argument(yaw_radians, "yaw_radians") = site != nullptr ? site->stage_yaw_radians : 0;
    return std::optional<std::string>();
  });
  return result == VIEWCAST_OK && site == nullptr ? VIEWCAST_NO_EVENT : result;
}

viewcast_result viewcast_viewer_set_layer_limit(viewcast_viewer* viewer, const char* stream, size_t max_layer_count) {
  return change_view(viewer, [&](ViewerCore& core, TimePoint now) {
    return core.set_layer_limit(now, &require_argument(stream, "stream"), max_layer_count);
  });
}

viewcast_result viewcast_viewer_request_keyframe(viewcast_viewer* viewer, const char* stream, size_t layer_index) {
  return change_view(viewer, [&](ViewerCore& core, TimePoint /*now*/) {
    return core.request_keyframe(&require_argument(stream, "stream"), layer_index);
  });
}

viewcast_result viewcast_viewer_poll(viewcast_viewer* viewer, viewcast_event* event) {
  return guard_call([&] {
    ViewerEndpoint& endpoint = require_argument(viewer, "viewer").endpoint;
    viewer->abi.write_struct(event, "event", {});
    auto lock = endpoint.lock_state();
    viewer->event_storage.clear_event();
    const TimePoint now = endpoint.get_time();
    std::optional<ViewerEvent> next_event = endpoint.get_core().poll_event(now);
    if (next_event) {
      viewer->abi.write_struct(event, "event", viewer->event_storage.store_event(std::move(*next_event), endpoint));
    }
    endpoint.update_poll_time(now);
    const bool has_message = event->type == VIEWCAST_EVENT_INSTANT && endpoint.get_core().has_message_to_send();
    lock.unlock();
    if (has_message && viewer->socket_host) viewer->socket_host->request_advance();
    return next_event ? VIEWCAST_OK : VIEWCAST_NO_EVENT;
  });
}

viewcast_result viewcast_viewer_wait(viewcast_viewer* viewer, int64_t timeout_us) {
  return guard_call([&] {
    const auto& poll_timer = require_argument(viewer, "viewer").poll_timer;
    const bool is_due = poll_timer ? poll_timer->wait_until_readable(Duration(timeout_us))
                                   : get_next_poll_time(*viewer) <= viewer->endpoint.get_time();
    return is_due ? VIEWCAST_OK : VIEWCAST_NO_EVENT;
  });
}

int viewcast_viewer_get_file_descriptor(viewcast_viewer* viewer) {
  return viewer->poll_timer ? viewer->poll_timer->get_file_descriptor() : -1;
}

viewcast_result viewcast_viewer_get_status(viewcast_viewer* viewer, viewcast_viewer_status* status) {
  return guard_call([&] {
    const auto lock = require_argument(viewer, "viewer").endpoint.lock_state();
    viewer->abi.write_struct(status, "status", get_viewer_status(viewer->endpoint.get_core()));
  });
}

const char* viewcast_viewer_get_connection_error(viewcast_viewer* viewer) {
  if (const char* error = viewer->socket_host ? viewer->socket_host->get_thread_error() : nullptr) return error;
  const auto lock = viewer->endpoint.lock_state();
  return viewer->endpoint.get_connection_error();
}

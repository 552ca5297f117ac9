// The WebAssembly module's interface; web/sdk/src/core.ts is its other half. One instance holds one viewer.
//
// Times are milliseconds of performance.now(). The script writes a function's variable-length argument into the buffer
// from allocate_input. Results go out through imports. A function that returns a string returns an error message, or
// null on success.
#include <utility>

#include "core/browser_viewer/browser_client.h"

#define VIEWCAST_EXPORT(name) __attribute__((export_name(#name))) name
#define VIEWCAST_IMPORT(name) __attribute__((import_module("host"), import_name(#name))) name

namespace viewcast {

extern "C" {
void VIEWCAST_IMPORT(sendMessage)(PeerId socket, const uint8_t* bytes, size_t size);
void VIEWCAST_IMPORT(openSocket)(PeerId socket, const char* url);
void VIEWCAST_IMPORT(closeSocket)(PeerId socket);
void VIEWCAST_IMPORT(addServer)(const char* url, const char* last_error, bool is_connected, uint32_t server_index,
                                bool is_active);
void VIEWCAST_IMPORT(addStream)(const char* stream_name);
void VIEWCAST_IMPORT(addLayer)(bool is_keyframe, const uint8_t* payload, size_t size);
void VIEWCAST_IMPORT(addFrame)(const char* stream_name, uint64_t epoch, uint64_t sequence, double capture_time_ms,
                               uint32_t published_layer_count);
void VIEWCAST_IMPORT(finishInstant)(double view_id, bool is_deadline_verified, bool is_window_verified,
                                    double worst_case_spread_ms);
void VIEWCAST_IMPORT(setDetail)(const char* cause, const char* site_name, const char* peer_site_name, double delay_ms,
                                double delay_limit_ms, double capacity_mbps, uint32_t loss_percent, const char* text);
void VIEWCAST_IMPORT(finishEvent)(uint32_t type, double view_id, const char* reason);
void VIEWCAST_IMPORT(addSite)(const char* site_name, const float* stage, float stage_yaw_radians);
void VIEWCAST_IMPORT(addCamera)(uint32_t index, const float* position, const float* orientation,
                                float horizontal_fov_radians, float vertical_fov_radians);
void VIEWCAST_IMPORT(addDancer)(const float* position);
void VIEWCAST_IMPORT(addTrack)(const char* site_name, const char* name, const char* format, const char* state,
                               double route_delay_ms);
void VIEWCAST_IMPORT(finishTrackMessage)(const char* site_name, const char* name, const char* format,
                                         const uint8_t* payload, size_t size, uint64_t epoch, uint64_t sequence,
                                         double capture_time_ms, bool is_late);
void VIEWCAST_IMPORT(finishTrackGap)(const char* site_name, const char* name, const char* format, uint64_t epoch,
                                     uint64_t sequence, double message_count, const char* reason);
}

namespace {

class ImportedSockets final : public BrowserHost {
  void send_message(PeerId socket, ByteSpan message) override { sendMessage(socket, message.data(), message.size()); }
  void open_socket(PeerId socket, const std::string& url) override { openSocket(socket, url.c_str()); }
  void close_socket(PeerId socket) override { closeSocket(socket); }
};

ImportedSockets sockets;
std::unique_ptr<BrowserClient> client;
BrowserViewer* viewer = nullptr;
ByteVector input;
std::optional<std::string> last_error;

TimePoint to_time_point(double time_ms) {
  return TimePoint(from_milliseconds(time_ms));
}

const char* store_error(std::optional<std::string> error) {
  last_error = std::move(error);
  return last_error ? last_error->c_str() : nullptr;
}

// Each string of the input ends with a zero byte.
std::vector<std::string> split_input() {
  std::vector<std::string> names(1);
  for (const uint8_t byte : input) {
    if (byte == 0) {
      names.emplace_back();
    } else {
      names.back().push_back(static_cast<char>(byte));
    }
  }
  names.pop_back();
  return names;
}

// The detail belongs to the next addFrame or finishEvent.
void report_detail(const ViewerCore& core, const RefusalDetail& detail) {
  if (detail.cause == RefusalCause::kNone) return;
  setDetail(get_cause_name(detail.cause), core.get_site_name(detail.site).c_str(),
            core.get_site_name(detail.peer_site).c_str(), to_milliseconds(detail.delay),
            to_milliseconds(detail.delay_limit), detail.capacity.to_mbps(), detail.loss_percent,
            core.format_refusal_detail(detail).c_str());
}

void report_instant(const ViewerCore& core, const ViewerEvent& event) {
  for (const PlayoutFrame& frame : event.frames) {
    addLayer(frame.is_keyframe, frame.payload.data(), frame.payload.size());
    for (const FrameLayer& layer : frame.upper_layers)
      addLayer(layer.is_keyframe, layer.payload.data(), layer.payload.size());
    report_detail(core, frame.missing_layer);
    addFrame(core.get_stream_name(frame.stream).c_str(), frame.epoch, frame.sequence,
             to_milliseconds(frame.capture_time.time_since_epoch()), frame.published_layer_count);
  }
  finishInstant(static_cast<double>(event.view_id), event.is_deadline_verified, event.is_window_verified,
                to_milliseconds(event.worst_case_spread));
}

}  // namespace

extern "C" {

uint8_t* VIEWCAST_EXPORT(allocateInput)(size_t size) {
  input.resize(size);
  return input.data();
}

// Input: the ranker's name. A negative sync_scope selects the space's.
const char* VIEWCAST_EXPORT(createViewer)(int sync_scope, double deadline_ms, bool accepts_partial_frames,
                                          uint32_t seed) {
  const std::string name(input.begin(), input.end());
  std::unique_ptr<Ranker> ranker = create_ranker(name);
  if (!ranker) return store_error("ranker \"" + name + "\" is unknown");
  const ViewerConfig config{
      .sync_scope = sync_scope < 0 ? std::nullopt : std::optional(static_cast<SyncScope>(sync_scope)),
      .deadline = from_milliseconds(deadline_ms),
      .accepts_partial_frames = accepts_partial_frames};
  client = std::make_unique<BrowserClient>(config, std::move(ranker), sockets, seed);
  viewer = &client->get_viewer();
  return nullptr;
}

// Input: the URL.
void VIEWCAST_EXPORT(addUrl)() {
  client->add_url(std::string(input.begin(), input.end()));
}

void VIEWCAST_EXPORT(recordSocketOpen)(double now_ms, PeerId socket) {
  client->record_socket_open(to_time_point(now_ms), socket);
}

void VIEWCAST_EXPORT(recordSocketClose)(double now_ms, PeerId socket) {
  client->record_socket_close(to_time_point(now_ms), socket);
}

void VIEWCAST_EXPORT(recordSuspension)(double now_ms) {
  client->record_suspension(to_time_point(now_ms));
}

// Input: the message.
void VIEWCAST_EXPORT(receiveMessage)(double now_ms, PeerId socket) {
  client->receive_message(to_time_point(now_ms), socket, std::make_shared<ByteVector>(std::exchange(input, {})));
}

double VIEWCAST_EXPORT(advance)(double now_ms) {
  return to_milliseconds(client->advance(to_time_point(now_ms)).time_since_epoch());
}

// Calls addServer for each connection, and for each URL without one.
void VIEWCAST_EXPORT(reportServers)() {
  const ViewerCore* core = viewer->get_core();
  for (const DialedServer& server : client->list_servers()) {
    const bool is_connected = server.socket != PeerId::kNone;
    addServer(server.url.c_str(), server.last_error.c_str(), is_connected, server.server_index,
              is_connected && server.socket == core->get_active_gateway());
  }
}

bool VIEWCAST_EXPORT(hasEdges)() {
  return client->has_edges();
}

// Null if `index` is beyond the list.
const char* VIEWCAST_EXPORT(getSiteUrl)(size_t index) {
  return index < client->get_site_urls().size() ? client->get_site_urls()[index].c_str() : nullptr;
}

bool VIEWCAST_EXPORT(isReplaced)() {
  return client->is_replaced();
}

// Null until a server has accepted the viewer.
const char* VIEWCAST_EXPORT(getSiteName)() {
  return client->get_site_name().empty() ? nullptr : client->get_site_name().c_str();
}

// The functions below require that getSiteName has returned a name.

// Input: stream names, each followed by a zero byte.
const char* VIEWCAST_EXPORT(setRanking)(double now_ms) {
  return store_error(viewer->get_core()->set_ranking(to_time_point(now_ms), split_input()));
}

const char* VIEWCAST_EXPORT(setViewpoint)(double now_ms, float x, float y, float z, float rotation_x, float rotation_y,
                                          float rotation_z, float rotation_w, float fov_radians,
                                          size_t max_stream_count, uint32_t resolution_pixels, double aspect_ratio) {
  const Viewpoint viewpoint{{x, y, z},         {rotation_x, rotation_y, rotation_z, rotation_w},
                            fov_radians,       max_stream_count,
                            resolution_pixels, aspect_ratio};
  return store_error(viewer->get_core()->set_viewpoint(to_time_point(now_ms), viewpoint));
}

// Input: site names, each followed by a zero byte.
const char* VIEWCAST_EXPORT(setHiddenSites)(double now_ms) {
  return store_error(viewer->get_core()->set_hidden_sites(to_time_point(now_ms), split_input()));
}

// Input: the stream's name.
const char* VIEWCAST_EXPORT(setLayerLimit)(double now_ms, size_t max_layer_count) {
  const std::string name(input.begin(), input.end());
  return store_error(viewer->get_core()->set_layer_limit(to_time_point(now_ms), name, max_layer_count));
}

// Reports at most one event: its parts, then finishInstant or finishEvent.
void VIEWCAST_EXPORT(pollEvent)(double now_ms) {
  ViewerCore& core = *viewer->get_core();
  const std::optional<ViewerEvent> event = core.poll_event(to_time_point(now_ms));
  if (!event) return;
  if (event->type == ViewerEvent::Type::kInstant) return report_instant(core, *event);
  if (event->type == ViewerEvent::Type::kStreamStatus) addStream(core.get_stream_name(event->stream).c_str());
  for (const StreamId stream : event->ranking) addStream(core.get_stream_name(stream).c_str());
  report_detail(core, event->detail);
  finishEvent(static_cast<uint32_t>(event->type), static_cast<double>(event->view_id), get_reason_name(event->reason));
}

// Input: patterns of tracks, each followed by a zero byte.
const char* VIEWCAST_EXPORT(setSubscriptions)(double now_ms, bool is_reliable) {
  const DataDeliveryMode mode = is_reliable ? DataDeliveryMode::kReliable : DataDeliveryMode::kLive;
  return store_error(viewer->get_subscriber().set_patterns(to_time_point(now_ms), split_input(), mode));
}

// Calls finishTrackMessage or finishTrackGap, at most once.
void VIEWCAST_EXPORT(pollTrackMessage)(double now_ms) {
  const std::optional<DataDelivery> delivery = viewer->get_subscriber().poll_message(to_time_point(now_ms));
  if (!delivery) return;
  const auto& [track, message, is_late] = *delivery;
  if (message.is_gap()) {
    return finishTrackGap(track.site_name.c_str(), track.name.c_str(), track.format.c_str(), message.epoch,
                          message.sequence, static_cast<double>(message.gap_message_count),
                          get_gap_name(message.gap_reason));
  }
  finishTrackMessage(track.site_name.c_str(), track.name.c_str(), track.format.c_str(), message.payload.data(),
                     message.payload.size(), message.epoch, message.sequence,
                     to_milliseconds(message.timing.capture_time.time_since_epoch()), is_late);
}

void VIEWCAST_EXPORT(reportTracks)() {
  const std::optional<DataCatalog>& catalog = viewer->get_subscriber().get_catalog();
  if (!catalog) return;
  for (const DataRoute& route : catalog->routes) {
    const DataTrackDescriptor& track = route.descriptor;
    addTrack(track.site_name.c_str(), track.name.c_str(), track.format.c_str(), get_state_name(route.state),
             to_milliseconds(route.delay));
  }
}

// Calls addSite for each site, each followed by addDancer for its dancers and addCamera for its cameras.
void VIEWCAST_EXPORT(reportLayout)() {
  for (const SiteLayout& site : viewer->get_core()->get_layout().sites) {
    addSite(site.site_name.c_str(), site.stage.data(), site.stage_yaw_radians);
    for (const auto& position : site.dancer_positions) addDancer(position.data());
    for (const CameraLayout& camera : site.cameras) {
      addCamera(camera.camera_index, camera.position.data(), camera.orientation.data(), camera.horizontal_fov_radians,
                camera.vertical_fov_radians);
    }
  }
}

double VIEWCAST_EXPORT(getDeadlineMs)() {
  return to_milliseconds(viewer->get_core()->get_deadline());
}

// `cause` is a FrameDropCause.
double VIEWCAST_EXPORT(getDropCount)(size_t cause) {
  return static_cast<double>(viewer->get_core()->get_statistics().drop_counts.at(cause));
}
}

}  // namespace viewcast

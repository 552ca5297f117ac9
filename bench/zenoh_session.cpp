#include "zenoh_session.h"

#include <fmt/core.h>

namespace viewcast {
namespace {

void check_result(z_result_t result, std::string_view operation) {
  if (result < 0) throw std::runtime_error(fmt::format("Zenoh: {} failed with code {}", operation, int{result}));
}

z_view_keyexpr_t make_key(const std::string& text) {
  z_view_keyexpr_t key;
  check_result(z_view_keyexpr_from_str(&key, text.c_str()), text);
  return key;
}

void receive_sample(z_loaned_sample_t* sample, void* context) {
  z_owned_slice_t slice;
  z_bytes_to_slice(z_sample_payload(sample), &slice);
  (*static_cast<ZenohSession::Receiver*>(context))({z_slice_data(z_loan(slice)), z_slice_len(z_loan(slice))});
  z_drop(z_move(slice));
}

}  // namespace

ZenohSession::ZenohSession(const std::string& tls_directory, Settings settings) {
  zc_init_log_from_env_or("off");
  // Otherwise processes on one machine exchange large payloads through shared memory, and TLS carries only references.
  settings.emplace("transport/shared_memory/enabled", "false");
  settings.emplace("scouting/multicast/enabled", "false");
  settings.emplace("scouting/gossip/enabled", "false");
  settings.emplace("transport/link/tls",
                   fmt::format(R"({{root_ca_certificate: "{0}/authority.pem", listen_certificate: "{0}/server.pem", )"
                               R"(listen_private_key: "{0}/server.key", verify_name_on_connect: false}})",
                               tls_directory));
  z_owned_config_t config;
  check_result(z_config_default(&config), "z_config_default");
  for (const auto& [path, value] : settings) {
    check_result(zc_config_insert_json5(z_loan_mut(config), path.c_str(), value.c_str()), path);
  }
  check_result(z_open(&session_, z_move(config), nullptr), "z_open");
}

const z_loaned_publisher_t* ZenohSession::declare_publisher(const std::string& key, z_priority_t priority,
                                                            z_congestion_control_t congestion_control) {
  z_publisher_options_t options;
  z_publisher_options_default(&options);
  options.priority = priority;
  options.congestion_control = congestion_control;
  const z_view_keyexpr_t key_expression = make_key(key);
  z_owned_publisher_t& publisher = publishers_.emplace_back();
  check_result(z_declare_publisher(z_loan(session_), &publisher, z_loan(key_expression), &options), key);
  return z_loan(publisher);
}

void ZenohSession::publish_payload(const z_loaned_publisher_t* publisher, ByteSpan payload) {
  z_owned_bytes_t bytes;
  check_result(z_bytes_copy_from_buf(&bytes, payload.data(), payload.size()), "z_bytes_copy_from_buf");
  check_result(z_publisher_put(publisher, z_move(bytes), nullptr), "z_publisher_put");
}

void ZenohSession::declare_subscriber(const std::string& key, Receiver receiver) {
  z_owned_closure_sample_t closure;
  z_closure_sample(&closure, receive_sample, nullptr, &receivers_.emplace_back(std::move(receiver)));
  const z_view_keyexpr_t key_expression = make_key(key);
  check_result(z_declare_background_subscriber(z_loan(session_), z_loan(key_expression), z_move(closure), nullptr),
               key);
}

}  // namespace viewcast

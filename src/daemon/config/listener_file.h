// Reads from a gateway's file only what a program needs to reach the HTTP listener. A gateway runs on while its file
// has an error, and `air off` must then still work.
#pragma once

#include "daemon/config/gateway_file.h"

namespace viewcast {

struct ListenerSettings {
  HttpConfig http;  // Has only listen_address, tls_certificate_file, token_file and site_urls.
  uint16_t gateway_index = 0;
};

// Ignores other keys, and lines that are not valid TOML. Throws InputError if what remains has no http.listen.
ListenerSettings parse_listener_settings(const std::string& text, const std::filesystem::path& path);
ListenerSettings load_listener_settings(const std::filesystem::path& path);

}  // namespace viewcast

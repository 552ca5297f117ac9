#pragma once

#include <filesystem>

#include "platform/http/http_types.h"
#include "platform/http/url.h"

namespace viewcast {

// Sends one request and blocks for at most 10 s. An empty request.host stands for the server's authority. An https
// server must prove its name with a certificate that `authority_file` signed, or the system's authorities if that is
// empty. The name is that of request.host. A server that has the first certificate of pinned_certificate_file needs no
// other proof. Throws std::runtime_error, naming the URL and the cause, if no response arrives.
HttpResponse fetch_http_response(const Origin& server, const HttpRequest& request,
                                 const std::filesystem::path& authority_file = {},
                                 const std::filesystem::path& pinned_certificate_file = {});

}  // namespace viewcast

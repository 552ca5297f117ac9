#include "platform/http/http_client.h"

#include <fmt/core.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <charconv>

namespace viewcast {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

constexpr std::chrono::seconds kRequestTimeout{10};
constexpr uint64_t kMaxResponseSize = 64 << 20;

// Beast applies its timeout only to asynchronous operations, so each one is started and then run to completion.
template <typename Result>
void complete_operation(asio::io_context& context, std::future<Result> operation) {
  context.restart();
  context.run();
  operation.get();
}

template <typename Stream>
HttpResponse exchange_messages(asio::io_context& context, Stream& stream, const Origin& server,
                               const HttpRequest& request) {
  http::request<http::empty_body> message(request.is_put ? http::verb::put : http::verb::get, request.path, 11);
  message.set(http::field::host, request.host.empty() ? server.format_authority() : request.host);
  if (!request.origin.empty()) message.set(http::field::origin, request.origin);
  if (!request.token.empty()) message.set(http::field::authorization, "Bearer " + request.token);
  if (!request.if_match.empty()) message.set(http::field::if_match, request.if_match);
  complete_operation(context, http::async_write(stream, message, asio::use_future));

  beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseSize);
  complete_operation(context, http::async_read(stream, buffer, parser, asio::use_future));
  std::optional<int64_t> last_off_age_ms;
  if (const auto text = parser.get()[kLastOffAgeHeader]; !text.empty()) {
    std::from_chars(text.begin(), text.end(), last_off_age_ms.emplace(0));
  }
  return {.status_code = parser.get().result_int(),
          .content_type = std::string(parser.get()[http::field::content_type]),
          .body = std::move(parser.get().body()),
          .entity_tag = std::string(parser.get()[http::field::etag]),
          .last_off_age_ms = last_off_age_ms};
}

std::string remove_brackets(std::string host_name) {
  std::erase_if(host_name, [](char letter) { return letter == '[' || letter == ']'; });
  return host_name;
}

std::string_view get_remedy(const boost::system::error_code& error, bool is_secure) {
  if (!is_secure && (error == http::error::end_of_stream || error == http::error::bad_version ||
                     error == asio::error::connection_reset))
    return "; if the listener has TLS, give its https:// URL, --token-file, and --ca-file for a private certificate";
  if (error == asio::error::connection_refused) return "; check that the gateway runs and has this http.listen";
  if (error.category() != asio::error::get_ssl_category()) return "";
  if (ERR_GET_REASON(error.value()) == SSL_R_CERTIFICATE_VERIFY_FAILED)
    return "; the URL must have a name of the certificate, and a private certificate needs --ca-file";
  return ERR_GET_REASON(error.value()) == SSL_R_WRONG_VERSION_NUMBER ? "; the listener has no TLS, use http://" : "";
}

}  // namespace

HttpResponse fetch_http_response(const Origin& server, const HttpRequest& request,
                                 const std::filesystem::path& authority_file,
                                 const std::filesystem::path& pinned_certificate_file) try {
  asio::io_context context;
  beast::tcp_stream stream(context);
  const auto endpoints =
      asio::ip::tcp::resolver(context).resolve(remove_brackets(server.host_name), std::to_string(server.port));
  stream.expires_after(kRequestTimeout);
  complete_operation(context, stream.async_connect(endpoints, asio::use_future));
  if (!server.is_secure) return exchange_messages(context, stream, server, request);

  asio::ssl::context tls_context(asio::ssl::context::tls_client);
  if (authority_file.empty()) {
    tls_context.set_default_verify_paths();
  } else {
    tls_context.load_verify_file(authority_file);
  }
  beast::ssl_stream<beast::tcp_stream&> tls_stream(stream, tls_context);
  tls_stream.set_verify_mode(asio::ssl::verify_peer);
  const std::string host_name = remove_brackets(parse_authority(request.host, true).value_or(server).host_name);
  asio::ssl::context pinned_context(asio::ssl::context::tls_server);
  if (!pinned_certificate_file.empty()) pinned_context.use_certificate_chain_file(pinned_certificate_file);
  const X509* pinned_certificate = SSL_CTX_get0_certificate(pinned_context.native_handle());
  tls_stream.set_verify_callback([&](bool is_verified, asio::ssl::verify_context& verification) {
    const X509* certificate = X509_STORE_CTX_get0_cert(verification.native_handle());
    return (pinned_certificate != nullptr && X509_cmp(pinned_certificate, certificate) == 0) ||
           asio::ssl::host_name_verification(host_name)(is_verified, verification);
  });
  SSL_set_tlsext_host_name(tls_stream.native_handle(), host_name.c_str());
  complete_operation(context, tls_stream.async_handshake(asio::ssl::stream_base::client, asio::use_future));
  return exchange_messages(context, tls_stream, server, request);
} catch (const boost::system::system_error& error) {
  throw std::runtime_error(fmt::format("{} {}{} failed: {}{}", request.is_put ? "PUT" : "GET", server.format_url(),
                                       request.path, error.what(), get_remedy(error.code(), server.is_secure)));
}

}  // namespace viewcast

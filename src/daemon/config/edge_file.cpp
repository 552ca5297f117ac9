#include "daemon/config/edge_file.h"

#include <fmt/format.h>

#include <set>

#include "core/base/error.h"
#include "daemon/config/toml_writer.h"
#include "platform/files/read_file.h"
#include "platform/runtime/reload_request.h"

namespace viewcast {
namespace {

constexpr size_t kMaxTicketKeyCount = 4;  // A refused ticket costs one signature check for each key.
constexpr size_t kMaxParentSiteCount = 256;

std::vector<AddressTexts::Peer> read_parents(const TomlField& field) {
  std::vector<AddressTexts::Peer> parents;
  std::set<SiteId> sites;
  for (const TomlField& table : field.read_array(1, kMaxParentSiteCount)) {
    table.check_table({"name", "addresses"});
    parents.push_back({read_name(table.get_field("name")), read_addresses(table.get_field("addresses"), 1)});
    if (!sites.insert(make_site_id(parents.back().site_name)).second) {
      table.get_field("name").reject_value("the name is that of an earlier parent");
    }
  }
  return parents;
}

}  // namespace

AudienceConfig read_audience(const TomlField& table, std::vector<std::string_view> further_keys,
                             const FileContext& context) {
  further_keys.insert(further_keys.begin(), {"deadline_ms", "public", "show", "ticket_keys", "revoked_tickets"});
  table.check_table(further_keys);
  AudienceConfig audience;
  if (const auto field = table.find_field("deadline_ms")) audience.deadline = read_deadline(*field);
  if (const auto field = table.find_field("public")) audience.is_public = field->read_boolean();
  if (audience.is_public) {
    for (const char* key : {"show", "ticket_keys", "revoked_tickets"}) {
      if (const auto field = table.find_field(key)) field->reject_value("a show with public = true checks no tickets");
    }
    return audience;
  }
  if (!table.find_field("ticket_keys")) table.reject_value("expected ticket_keys, or public = true to admit everyone");
  for (const TomlField& element : table.get_field("ticket_keys").read_array(1, kMaxTicketKeyCount)) {
    audience.ticket_key_files.push_back(context.read_path(element));
  }
  audience.show_name = read_name(table.get_field("show"));
  audience.revoked_tickets_file = context.read_path(table.find_field("revoked_tickets"));
  return audience;
}

EdgeCapacity read_edge_capacity(const TomlField& table, std::vector<std::string_view> further_keys) {
  further_keys.insert(further_keys.end(), {"uplink_mbps", "downlink_mbps", "max_viewers", "threads"});
  table.check_table(further_keys);
  EdgeCapacity capacity{.uplink_capacity = read_rate(table.get_field("uplink_mbps"))};
  if (const auto field = table.find_field("downlink_mbps")) capacity.downlink_capacity = read_rate(*field);
  if (const auto field = table.find_field("max_viewers"))
    capacity.max_viewer_count = field->read_integer(1, kMaxEdgeViewerCount);
  if (const auto field = table.find_field("threads"))
    capacity.thread_count = field->read_integer(1, kMaxEdgeThreadCount);
  return capacity;
}

EdgeFile load_edge_file(const std::filesystem::path& path) {
  return parse_edge_file(read_file(path, kMaxConfigFileSize), path, resolve_socket_address);
}

EdgeFile parse_edge_file(std::string_view text, const std::filesystem::path& path,
                         const AddressResolver& resolve_address) {
  const toml::table root = parse_toml(text, path.string());
  const TomlField document(root, "");
  const FileContext context{.directory = path.parent_path(), .resolve_address = resolve_address};
  check_version(document);
  document.check_table({"version", "edge", "audience", "parents", "http"});
  const TomlField edge = document.get_field("edge");
  EdgeFile file{.capacity = read_edge_capacity(edge, {"listen", "credential", "revocations", "viewer_sites"})};
  file.listen_address = context.read_local_address(edge.get_field("listen"));
  file.credential_file = context.read_path(edge.get_field("credential"));
  file.revocation_file = context.read_path(edge.find_field("revocations"));
  for (const TomlField& element : read_optional_array(edge, "viewer_sites", kMaxParentSiteCount)) {
    file.viewer_site_names.push_back(read_name(element));
  }
  file.audience = read_audience(document.get_field("audience"), {}, context);
  file.parents = read_parents(document.get_field("parents"));
  if (const auto table = document.find_field("http")) {
    file.http = read_http(*table, context);
    if (const auto field = table->find_field("viewer_credential"))
      field->reject_value("an edge's browsers use tickets");
  }
  return file;
}

void check_reload(const EdgeFile& running_file, const EdgeFile& new_file) {
  std::vector<std::string> keys;
  const auto compare_values = [&](const char* key, const auto& get_value) {
    if (get_value(running_file) != get_value(new_file)) keys.emplace_back(key);
  };
  compare_values("[edge]", [](const EdgeFile& file) { return std::tie(file.listen_address, file.capacity); });
  compare_values("audience.deadline_ms", [](const EdgeFile& file) { return file.audience.deadline; });
  compare_values("http.listen or the use of TLS", [](const EdgeFile& file) {
    return file.http ? std::optional(std::pair(file.http->listen_address, file.http->tls_certificate_file.empty()))
                     : std::nullopt;
  });
  if (!keys.empty()) throw RestartRequiredError(fmt::format("a change of {} needs a restart", fmt::join(keys, ", ")));
}

std::string format_edge_file(const EdgeFile& file) {
  std::string text;
  append_field(text, "version", kGatewayFileVersion);
  text += "\n[edge]\n";
  append_field(text, "listen", file.listen_address);
  append_field(text, "credential", file.credential_file);
  append_field(text, "revocations", file.revocation_file);
  append_field(text, "uplink_mbps", file.capacity.uplink_capacity.to_mbps());
  append_field(text, "downlink_mbps", file.capacity.downlink_capacity.to_mbps());
  append_field(text, "max_viewers", file.capacity.max_viewer_count);
  if (file.capacity.thread_count) append_field(text, "threads", *file.capacity.thread_count);
  append_field(text, "viewer_sites", file.viewer_site_names);
  text += "\n[audience]\n";
  if (file.audience.deadline) append_field(text, "deadline_ms", to_milliseconds(*file.audience.deadline));
  append_field(text, "public", file.audience.is_public);
  append_field(text, "show", file.audience.show_name);
  append_field(text, "ticket_keys", file.audience.ticket_key_files);
  append_field(text, "revoked_tickets", file.audience.revoked_tickets_file);
  append_sites(text, "parents", file.parents);
  if (file.http) append_http(text, *file.http);
  return text;
}

}  // namespace viewcast

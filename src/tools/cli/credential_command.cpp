// viewcast init, and viewcast credential issue, revoke, list and link.
#include <fmt/format.h>

#include <sstream>

#include "core/base/error.h"
#include "platform/http/url.h"
#include "platform/security/guest_token.h"
#include "tools/command_line/command.h"
#include "tools/space/expiry_text.h"
#include "tools/space/space_directory.h"

namespace viewcast {
namespace {

struct CredentialOptions {
  std::string directory;
  std::string space_name = "space";
  std::string kind;
  std::vector<std::string> names;
  uint16_t gateway_count = 2;
  uint16_t camera_count = 0;
  ViewerLimits limits;
};

std::vector<Identity> list_identities(const CredentialOptions& options) {
  if (const std::optional<Role> role = parse_role(options.kind)) return parse_member_names(*role, options.names);
  std::vector<Identity> identities;
  for (const std::string& site_name : options.names) {
    for (uint16_t index = 0; index < options.gateway_count; ++index)
      identities.push_back({Role::kGateway, site_name, index});
    for (uint16_t index = 0; index < options.camera_count; ++index)
      identities.push_back({Role::kCamera, site_name, index});
  }
  return identities;
}

void create_space(const CredentialOptions& options) {
  SpaceDirectory::create_space(options.directory, options.space_name);
  fmt::print(
      "Created the space in {0}. Keep this directory private, and back it up.\n"
      "Next: viewcast credential issue {0} site NAME --cameras COUNT\n",
      options.directory);
}

// An empty value is an error, and never means "no limit".
ViewerLimits parse_limits(const CLI::Option& sites, const CLI::Option& expires) {
  ViewerLimits limits;
  if (sites.count() > 0) {
    std::istringstream text(sites.as<std::string>() + ",");
    for (std::string site_name; std::getline(text >> std::ws, site_name, ',');) limits.site_names.push_back(site_name);
  }
  if (expires.count() > 0) {
    const auto expiry_time = parse_expiry_time(expires.as<std::string>(), read_wall_time());
    if (expiry_time <= read_wall_time()) {
      throw InputError(fmt::format("--expires: {} is not in the future", format_utc_time(expiry_time)));
    }
    limits.expiry_time = expiry_time;
  }
  return limits;
}

void print_warnings(const SpaceDirectory& space) {
  for (const std::string& warning : space.get_warnings()) fmt::print(stderr, "warning: {}\n", warning);
}

void revoke_serials(const std::vector<std::string>& texts, SpaceDirectory& space) {
  std::set<CredentialSerial> serials;
  for (const std::string& text : texts) serials.insert(parse_serial(text));
  std::set<CredentialSerial> unknown_serials = serials;
  for (const LedgerEntry& entry : space.get_ledger().get_entries()) unknown_serials.erase(entry.credential.serial);
  space.revoke_serials(serials);
  for (const CredentialSerial serial : unknown_serials) {
    fmt::print(stderr, "warning: the ledger lacked serial {}; compare it with the gateway's log\n",
               format_serial(serial));
  }
}

void issue_credentials(const CredentialOptions& options) {
  std::vector<Identity> identities = list_identities(options);
  for (Identity& identity : identities) identity.limits = options.limits;
  SpaceDirectory space = SpaceDirectory::open_space(options.directory);
  space.issue_credentials(identities);
  print_warnings(space);
  for (const Identity& identity : identities) fmt::print("{}\n", space.get_credential_path(identity).string());
}

void revoke_credentials(const CredentialOptions& options) {
  SpaceDirectory space = SpaceDirectory::open_space(options.directory);
  if (options.kind == "site") {
    if (options.names.size() != 1) throw InputError("revoke one site at a time");
    space.revoke_site(options.names[0]);
  } else if (options.kind == "serial") {
    revoke_serials(options.names, space);
  } else {
    space.revoke_members(list_identities(options));
  }
  print_warnings(space);
  fmt::print(
      "Revoked. Copy {} beside the gateway file of any running gateway; it spreads from there.\n"
      "Existing bundles lack this revocation until you run `viewcast bundle` again.\n",
      space.get_revocation_path().string());
}

void list_credentials(const CredentialOptions& options) {
  const SpaceDirectory space = SpaceDirectory::open_space(options.directory);
  for (const auto& [credential, is_revoked] : space.get_ledger().get_entries()) {
    if (!is_credential_serial(credential.serial)) continue;
    const ViewerLimits& limits = credential.identity.limits;
    const char* unrevoked_state = limits.is_expired(read_wall_time()) ? "expired" : "valid";
    fmt::print("{}  {:7}  {}", format_serial(credential.serial), is_revoked ? "revoked" : unrevoked_state,
               format_identity(credential.identity));
    if (!limits.site_names.empty()) fmt::print("  sites {}", fmt::join(limits.site_names, ","));
    if (limits.is_director) fmt::print("  director");
    if (limits.expiry_time) fmt::print("  until {}", format_utc_time(*limits.expiry_time));
    fmt::print("\n");
  }
}

// A link reveals its credential, and one without limits would count as a studio's own in a native client.
Credential make_guest_credential(const Credential& viewer, const std::filesystem::path& credential_path) {
  if (viewer.get_identity().limits != ViewerLimits{}) return viewer;
  const std::filesystem::path space_path =
      std::filesystem::canonical(credential_path).parent_path().parent_path().parent_path();
  if (!SpaceDirectory::has_space(space_path)) {
    throw InputError(fmt::format(
        "{}: the link for a credential without --sites or --expires needs the space's authority; name the file in "
        "SPACE/credentials/{}/",
        credential_path.string(), viewer.get_identity().site_name));
  }
  return SpaceDirectory::open_space(space_path).derive_guest_credential(viewer);
}

void print_link(const std::string& credential_path, const std::string& url) {
  const Credential credential = Credential::load_file(credential_path);
  if (credential.get_identity().role != Role::kViewer) {
    throw InputError(
        fmt::format("{}: belongs to {}, not to a viewer", credential_path, format_identity(credential.get_identity())));
  }
  const BaseUrl base_url = require_base_url("URL", url);
  fmt::print("{}/#token={}\n", base_url.format_url(),
             format_guest_token(make_guest_credential(credential, credential_path)));
}

void add_commands(CLI::App& application) {
  const auto options = std::make_shared<CredentialOptions>();
  const auto add_command = [options](CLI::App& parent, const char* name, const char* description, auto run_command) {
    CLI::App* command = parent.add_subcommand(name, description);
    command->add_option("directory", options->directory, "The space's directory")->required();
    return command->callback([options, run_command] { run_command(*options); });
  };
  add_command(application, "init", "Create a space and its authority", create_space)
      ->add_option("--name", options->space_name, "The space's name in its certificates")
      ->capture_default_str();

  CLI::App& group =
      *application.add_subcommand("credential", "Issue, revoke and list credentials")->require_subcommand(1);
  CLI::App* issue = add_command(group, "issue", "Issue credentials and print their paths", issue_credentials);
  CLI::App* revoke = add_command(group, "revoke", "Revoke credentials and sign a new list", revoke_credentials);
  add_command(group, "list", "List every credential issued", list_credentials);
  CLI::App* link = group.add_subcommand("link", "Print a browser link that views with a viewer's credential");
  CLI::Option* link_file = link->add_option("credential")->description("The viewer's credential file")->required();
  CLI::Option* link_url = link->add_option("url")->description("The listener of a gateway of its site")->required();
  link->callback([link_file, link_url] { print_link(link_file->as<std::string>(), link_url->as<std::string>()); });
  for (CLI::App* command : {issue, revoke}) {
    std::vector<std::string> kinds{"site", "gateway", "camera", "viewer", "track", "edge"};
    if (command == revoke) kinds.emplace_back("serial");
    command->add_option("kind", options->kind, "What the names stand for")
        ->required()
        ->transform(CLI::IsMember(kinds, CLI::ignore_case));
    command
        ->add_option(
            "names", options->names,
            "Such as nyc (site), nyc/0 or nyc/0-9 (gateway, camera, edge), nyc/lobby (viewer), nyc/music (track)")
        ->required();
  }
  CLI::Option* gateways = issue->add_option("--gateways", options->gateway_count, "Gateways per site");
  CLI::Option* cameras = issue->add_option("--cameras", options->camera_count, "Cameras per site");
  gateways->check(CLI::Range(1, 8))->capture_default_str();
  cameras->check(CLI::Range(0, 256))->capture_default_str();
  CLI::Option* sites =
      issue->add_option("--sites")->description("The only sites that a viewer may receive, as nyc,lon");
  CLI::Option* expires =
      issue->add_option("--expires")->description("The end of a viewer's access, as 12h, 7d or 2027-03-01T18:30Z");
  CLI::Option* director =
      issue->add_flag("--director")->description("The viewer's link may also talk, point and lead the wall displays");
  issue->callback([options, gateways, cameras, sites, expires, director] {
    if (options->kind != "site" && gateways->count() + cameras->count() > 0) {
      throw InputError(fmt::format(R"(--gateways and --cameras need the kind "site", not "{}")", options->kind));
    }
    options->limits = parse_limits(*sites, *expires);
    options->limits.is_director = director->as<bool>();
    issue_credentials(*options);
  });
}

const CommandRegistration kRegistration(add_commands);

}  // namespace
}  // namespace viewcast

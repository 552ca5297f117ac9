// viewcast ticket: signs tickets as a ticket shop would.
#include <fmt/core.h>

#include "core/base/error.h"
#include "platform/http/url.h"
#include "platform/security/credential.h"
#include "platform/tickets/ticket.h"
#include "tools/command_line/command.h"
#include "tools/space/expiry_text.h"
#include "tools/space/space_history.h"

namespace viewcast {
namespace {

struct TicketOptions {
  std::filesystem::path key_file;
  std::string show_name;
  std::string expiry_text;
  std::string url;
  size_t ticket_count = 1;
  Ticket ticket;
};

void print_tickets(TicketOptions options) {
  constexpr size_t kIdLength = 20;
  const std::string key = load_private_ticket_key(options.key_file);
  Ticket& ticket = options.ticket;
  if (!is_valid_name(options.show_name))
    throw InputError(fmt::format("--show {:?} is no valid name, so no edge has that audience.show", options.show_name));
  ticket.show_names = {options.show_name};
  ticket.expiry_time = parse_expiry_time(options.expiry_text, read_wall_time());
  if (ticket.expiry_time <= read_wall_time()) {
    throw InputError(fmt::format("--expires: {} is not in the future", format_utc_time(ticket.expiry_time)));
  }
  const BaseUrl base_url = require_base_url("--url", options.url);
  for (size_t index = 0; index < options.ticket_count; ++index) {
    ticket.id = generate_random_text().substr(0, kIdLength);
    fmt::print("{} {}/#token={}\n", ticket.id, base_url.format_url(), sign_ticket(ticket, key));
  }
}

void add_command(CLI::App& application) {
  const auto options = std::make_shared<TicketOptions>();
  CLI::App* command =
      application.add_subcommand("ticket", "Sign spectators' tickets, and print the id and link of each");
  command->add_option("key", options->key_file, "The ticket shop's private P-256 key")->required();
  command->add_option("--show", options->show_name, "The edges' audience.show")->required();
  command->add_option("--url", options->url, "The URL of any edge, or of a load balancer")->required();
  command->add_option("--expires", options->expiry_text, "The end of access, as 12h, 7d or 2027-03-01T18:30Z")
      ->required();
  command
      ->add_option("--sites", options->ticket.site_names, "The only sites that the spectator may receive, as nyc,lon")
      ->delimiter(',');
  command->add_option("--max-sessions", options->ticket.max_session_count, "Simultaneous sessions on one edge")
      ->check(CLI::Range(size_t{1}, kMaxSessionsPerTicket))
      ->capture_default_str();
  command->add_option("--count", options->ticket_count, "The number of tickets")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  command->callback([options] { print_tickets(*options); });
}

const CommandRegistration kRegistration(add_command);

}  // namespace
}  // namespace viewcast

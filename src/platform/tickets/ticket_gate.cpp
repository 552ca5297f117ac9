#include "platform/tickets/ticket_gate.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/security/credential.h"

namespace viewcast {
namespace {

std::optional<std::string> find_problem(std::chrono::sys_seconds now, const Ticket& ticket, const TicketRules& rules) {
  if (std::ranges::count(ticket.show_names, rules.show_name) == 0) {
    return fmt::format("the ticket is not for the show \"{}\"", rules.show_name);
  }
  if (rules.revoked_ids.contains(ticket.id)) return "the ticket is revoked";
  if (now >= ticket.expiry_time) return "the ticket expired at " + format_utc_time(ticket.expiry_time);
  if (ticket.start_time && now < *ticket.start_time)
    return "the ticket is valid from " + format_utc_time(*ticket.start_time);
  return std::nullopt;
}

// Returns the id in a line that jq or a CSV export has written: without quotes, and without further columns.
std::string extract_first_field(std::string_view line) {
  const bool is_quoted = line.starts_with('"') || line.starts_with('\'');
  const size_t end = is_quoted ? line.find(line.front(), 1) : line.find_first_of(",;");
  return std::string(is_quoted ? line.substr(1, end - 1) : line.substr(0, end));
}

std::vector<std::string> split_fields(std::string_view text) {
  constexpr std::string_view kSeparators = ",; \t\"'";
  std::vector<std::string> fields;
  for (size_t start = text.find_first_not_of(kSeparators); start != std::string_view::npos;) {
    const size_t end = text.find_first_of(kSeparators, start);
    fields.emplace_back(text.substr(start, end - start));
    start = text.find_first_not_of(kSeparators, end);
  }
  return fields;
}

}  // namespace

TicketIdSet load_revoked_tickets(const std::filesystem::path& path,
                                 const std::function<void(size_t)>& on_further_fields) {
  std::string text = read_file(path, kMaxRevokedTicketsFileSize);
  reject_utf16(text, path.string());
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  std::istringstream lines(text);
  std::vector<std::string> ids;
  size_t line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    line.erase(line.find_last_not_of(" \t\r") + 1).erase(0, line.find_first_not_of(" \t"));
    if (line.empty()) continue;
    const std::string id = extract_first_field(line);
    const std::string_view rest = std::string_view(line).substr(line.find(id) + id.size());
    // A further quoted field, or a JSON object or array, may hold the id elsewhere.
    const bool is_ambiguous = id.find('"') != std::string::npos || std::ranges::count(rest, '"') > 1;
    if (is_ambiguous || !(is_valid_ticket_id(id) || is_valid_ticket_id(line))) {
      throw InputError(fmt::format("{}:{}: expected one ticket id (jti) of at most {} characters", path.string(),
                                   line_number, kMaxTicketIdLength));
    }
    ids.push_back(id);
    if (line != id) ids.push_back(line);  // Quotes and separators are also valid characters of an id.
    const std::vector<std::string> further_fields = split_fields(rest);
    ids.insert(ids.end(), further_fields.begin(), further_fields.end());
    if (!further_fields.empty() && on_further_fields) on_further_fields(line_number);
  }
  return TicketIdSet(std::move(ids));
}

TicketGate::Admission::~Admission() {
  if (!ticket_) return;
  const std::scoped_lock lock(gate_.mutex_);
  const auto entry = gate_.uses_.find(ticket_->id);
  if (entry == gate_.uses_.end()) return;
  entry->second.remove_session(session_);
  if (entry->second.is_unused()) gate_.uses_.erase(entry);
}

void TicketGate::Admission::start_session(WallTime now, const ViewerInstance& viewer) {
  if (!ticket_) return;
  const std::scoped_lock lock(gate_.mutex_);
  session_ = {.viewer_id = viewer.id, .viewer_open_time = now - viewer.age};
  gate_.uses_[ticket_->id].add_session(now, ticket_->max_session_count, session_);
}

SessionAccess TicketGate::Admission::check_access(WallTime now) const {
  const std::scoped_lock lock(gate_.mutex_);
  const TicketRules& rules = *gate_.rules_;
  if (rules.is_public) return SessionAccess::kValid;
  if (!ticket_ || !rules.verifiers.contains(public_key_) ||
      find_problem(std::chrono::floor<std::chrono::seconds>(now), *ticket_, rules))
    return SessionAccess::kEnded;
  if (const auto entry = gate_.uses_.find(ticket_->id); entry != gate_.uses_.end())
    entry->second.end_excess_sessions(now, ticket_->max_session_count);
  return session_.access;
}

bool TicketGate::is_in_use(const Ticket& ticket) {
  const std::scoped_lock lock(mutex_);
  const auto entry = uses_.find(ticket.id);
  return entry != uses_.end() && entry->second.refuses_sessions(ticket.max_session_count);
}

void TicketGate::set_rules(TicketRules rules) {
  auto new_rules = std::make_shared<const TicketRules>(std::move(rules));
  const std::scoped_lock lock(mutex_);
  rules_.swap(new_rules);
}

std::shared_ptr<TicketGate::Admission> TicketGate::admit_spectator(std::chrono::sys_seconds now,
                                                                   const std::string& token) {
  const std::shared_ptr<const TicketRules> rules = [this] {
    const std::scoped_lock lock(mutex_);
    return rules_;
  }();
  if (rules->is_public) return std::make_shared<Admission>(*this, std::nullopt, "");
  if (token.empty()) throw InputError("this show needs a ticket, and the link has none");
  for (const auto& [key, verifier] : rules->verifiers) {
    std::optional<Ticket> ticket = verifier.verify_ticket(token);
    if (!ticket) continue;
    if (const std::optional<std::string> problem = find_problem(now, *ticket, *rules)) throw InputError(*problem);
    if (is_in_use(*ticket)) throw InputError("the ticket is in use on another device");
    return std::make_shared<Admission>(*this, std::move(ticket), key);
  }
  throw InputError("the ticket is incomplete, or no key of this show has signed it with ES256");
}

}  // namespace viewcast

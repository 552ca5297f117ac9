#include "daemon/gateway_web/gateway_browsers.h"

#include "daemon/viewer_hub/report_queue.h"
#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {

GatewayBrowsers::GatewayBrowsers(EventLoop& loop, const GatewayThread& thread, const Identity& gateway,
                                 std::vector<std::string> site_urls)
    : thread_(thread),
      hub_(loop,
           {.site_name = gateway.site_name,
            .server_index = gateway.index,
            .site_urls = std::move(site_urls),
            .max_session_count = kMaxSessionCount,
            .max_own_bid_count = kMaxOwnBidCount,
            .seed = generate_seed()},
           [thread, reports = std::make_shared<ReportQueue>()](LastHopReport report) {
             if (!reports->add_report(std::move(report))) return;
             thread.host.post_required_task([&gateway = thread.gateway, reports](TimePoint now) {
               gateway.get_browser_service().receive_report(now, reports->take_report().value());
             });
           }) {
  thread_.gateway.attach_last_hop(*this);
}

void GatewayBrowsers::set_budget(const LastHopBudget& budget) {
  hub_.post_task([budget](TimePoint now, LastHop& last_hop) { last_hop.set_budget(now, budget); });
}

void GatewayBrowsers::advance(TimePoint now) {
  const bool is_poll_due = poll_timer_.poll_expiry(now);
  if (is_poll_due || revocations_.get_version() != thread_.security.get_revocation_version()) check_credentials();
  if (!is_poll_due) return;
  if (!is_status_pending_.exchange(true)) request_status(listing_timer_.poll_expiry(now));
  // A refused browser retries every few seconds.
  const uint64_t mismatch_count = hub_.get_status().statistics.version_mismatch_count;
  if (mismatch_count > 2 * logged_mismatch_count_) {
    logged_mismatch_count_ = mismatch_count;
    write_log_line("a browser's viewcast package does not speak version {} of the browser protocol; upgrade it",
                   kStreamVersions[0]);
  }
}

void GatewayBrowsers::request_status(bool lists_sessions) {
  hub_.post_task([this, lists_sessions](TimePoint now, LastHop& last_hop) {
    is_status_pending_ = false;
    auto sessions = lists_sessions ? std::optional(last_hop.list_sessions(kMaxListedSessionCount)) : std::nullopt;
    thread_.host.post_task([&gateway = thread_.gateway, statistics = last_hop.get_statistics(now),
                            is_deferring = hub_.is_deferring_sessions(),
                            sessions = std::move(sessions)](TimePoint gateway_time) {
      if (is_deferring) gateway.get_browser_service().record_deferral(gateway_time);
      gateway.get_browser_service().set_statistics(statistics);
      if (sessions) gateway.get_browser_service().set_sessions(*sessions);
    });
  });
}

void GatewayBrowsers::check_credentials() {
  const std::scoped_lock lock(mutex_);
  if (revocations_.get_version() != thread_.security.get_revocation_version())
    revocations_ = thread_.security.get_revocations();
  bool has_ended_access = false;
  std::erase_if(accesses_, [&](const auto& entry) {
    const std::shared_ptr<Access> access = entry.second.lock();
    if (!access) return true;
    const PeerCredential& credential = access->credential;
    if (!thread_.security.is_revoked(credential) && !credential.identity.limits.is_expired(read_wall_time()))
      return false;
    access->is_valid = false;
    return has_ended_access = true;
  });
  if (has_ended_access) hub_.post_access_check();
}

bool GatewayBrowsers::is_revoked(const Credential& credential) const {
  const std::scoped_lock lock(mutex_);
  return is_credential_revoked(revocations_, {credential.get_identity(), credential.get_serial()});
}

std::function<bool()> GatewayBrowsers::make_access_check(const Credential& credential) {
  const std::scoped_lock lock(mutex_);
  std::weak_ptr<Access>& entry = accesses_[credential.get_serial()];
  std::shared_ptr<Access> access = entry.lock();
  if (!access)
    entry = access = std::make_shared<Access>(PeerCredential{credential.get_identity(), credential.get_serial()});
  return [access] { return access->is_valid.load(); };
}

std::unique_ptr<WebSocketHandler> GatewayBrowsers::open_session(const Credential& credential,
                                                                const SocketAddress& address, bool is_guest,
                                                                WebSocketNotifier notify) {
  const Identity& identity = credential.get_identity();
  ViewerSessionConfig config{.location = SessionLocation::kByRoundTrip,
                             .viewer_name = identity.viewer_name,
                             .address = address,
                             .is_guest = is_guest || identity.limits != ViewerLimits{},
                             .excludes_page_tracks = is_guest && !identity.limits.is_director};
  for (const std::string& site_name : identity.limits.site_names)
    config.permitted_sites.push_back(make_site_id(site_name));
  return hub_.open_session(std::move(config), std::move(notify), [is_valid = make_access_check(credential)] {
    return is_valid() ? std::nullopt : std::optional(SessionEndReason::kAccessEnded);
  });
}

}  // namespace viewcast

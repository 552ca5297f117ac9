// The LastHops of one edge, each with its own Show, share an AdmissionController.
#include <gmock/gmock.h>

#include "core/last_hop/admission_controller.h"
#include "core/last_hop/show.h"

namespace viewcast {
namespace {

// Of one viewer of the default cameras.
const BitRate kViewerBaseRate = BitRate::from_transfer(4 * 1250, kPeriod);
const BitRate kViewerRate = BitRate::from_transfer(4 * 6250, kPeriod);
constexpr Duration kStep = 2 * kPeriod;

class EdgeProcess {
 public:
  explicit EdgeProcess(size_t thread_count, size_t max_session_count = 1000, ShowOptions options = {}) {
    options.deadline = 600ms;
    options.config = {
        .site_name = "nyc", .is_edge = true, .max_session_count = max_session_count, .admission = admission};
    for (size_t index = 0; index < thread_count; ++index) {
      options.config.seed = index;
      threads.push_back(std::make_unique<Show>(options));
    }
  }

  void set_egress_rate(BitRate rate) { threads[0]->last_hop.set_budget(threads[0]->get_time(), {.egress_rate = rate}); }
  // Returns how many of `count` newcomers were not refused at once.
  size_t add_viewers(size_t thread_index, size_t count) {
    Show& thread = *threads.at(thread_index);
    if (thread.last_hop.find_refusal()) return 0;
    for (size_t index = 0; index < count; ++index) thread.add_viewer();
    return count;
  }
  // For the default cameras. One that is off the air has no rate.
  void set_publishing(bool is_publishing) {
    for (const auto& thread : threads) {
      UpstreamStatuses statuses;
      for (const uint16_t index : {0, 1, 2, 3}) {
        const StreamStatus offline{
            .stream = {kSite, index}, .state = StreamState::kOffline, .detail = RefusalDetail::make_off_air(kSite)};
        statuses.streams.push_back(is_publishing ? thread->make_status(index) : offline);
      }
      thread->send_input(statuses);
    }
  }

  // A thread's load follows its messages and bytes. Layer 0 for 20 viewers takes all of a core at a cpu_cost of 1.
  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      for (const auto& thread : threads) {
        const LastHopStatistics before = thread->last_hop.get_statistics(thread->get_time());
        thread->run_for(kStep);
        const LastHopStatistics after = thread->last_hop.get_statistics(thread->get_time());
        const double work = (static_cast<double>(after.message_count - before.message_count) / 45) +
                            (static_cast<double>(after.sent_size - before.sent_size) / 1.8e6) +
                            (static_cast<double>(after.session_count - before.session_count) * join_cost);
        thread->last_hop.record_cpu_load(thread->get_time(), std::min(cpu_cost * work, 1.0));
      }
    }
  }
  // The viewers that get `layer` of every frame of their last stream in the next 4 s.
  size_t count_served_viewers(uint8_t layer = 0, uint16_t camera_index = 3) {
    for (const auto& thread : threads) thread->reset_counts();
    run_for(30 * kStep);
    return count_viewers([&](ShowViewer& viewer) { return viewer.counts.frames[camera_index].at(layer) >= 59; });
  }
  size_t count_ended_viewers(SessionEndReason reason) {
    return count_viewers([&](const ShowViewer& viewer) { return viewer.error == format_end_reason(reason); });
  }
  size_t count_viewers(const std::function<bool(ShowViewer&)>& predicate) {
    size_t count = 0;
    for (const auto& thread : threads) {
      for (const auto& viewer : thread->viewers) count += predicate(*viewer) ? 1 : 0;
    }
    return count;
  }
  [[nodiscard]] std::optional<SessionEndReason> find_refusal() const {
    return admission->find_process_refusal(SessionKind::kStream);
  }

  std::shared_ptr<AdmissionController> admission = std::make_shared<AdmissionController>();
  std::vector<std::unique_ptr<Show>> threads;
  double cpu_cost = 0;
  double join_cost = 0;  // The load of a step in which one viewer joins.
};

TEST(EdgeAdmission, OneThreadMayHaveAllViewersAndTheLimitIsExact) {
  EdgeProcess edge(4, 6);
  edge.add_viewers(0, 5);
  edge.run_for(1s);
  EXPECT_EQ(edge.find_refusal(), std::nullopt);
  edge.add_viewers(1, 1);
  edge.add_viewers(2, 1);
  edge.run_for(1s);
  EXPECT_EQ(edge.count_served_viewers(), 6);
  EXPECT_EQ(edge.count_ended_viewers(SessionEndReason::kSessionLimit), 1);
  EXPECT_EQ(edge.find_refusal(), SessionEndReason::kSessionLimit);
  // The viewer need not read the end of its session.
  edge.threads[0]->last_hop.end_session(edge.threads[0]->get_time(), PeerId{1}, SessionEndReason::kAccessEnded);
  EXPECT_EQ(edge.find_refusal(), std::nullopt);
}

TEST(EdgeAdmission, OneThreadMayUseTheWholeUplink) {
  EdgeProcess edge(8);
  edge.set_egress_rate(kViewerRate * 2.2);
  edge.add_viewers(0, 2);
  edge.run_for(1s);
  EXPECT_EQ(edge.count_served_viewers(/*layer=*/1), 2);
}

TEST(EdgeAdmission, EveryThreadGetsLayer0BeforeAnyGetsAnUpperLayer) {
  EdgeProcess edge(2);
  edge.set_egress_rate(kViewerBaseRate * 9.7);
  edge.add_viewers(0, 2);
  edge.run_for(1s);
  edge.add_viewers(1, 7);
  edge.run_for(1s);
  EXPECT_EQ(edge.count_served_viewers(), 9);
  EXPECT_EQ(edge.find_refusal(), SessionEndReason::kEgressFull);
}

TEST(EdgeAdmission, ALayerThatExceedsAThreadsShareOfTheUplinkIsSentToSome) {
  EdgeProcess edge(4, 1000, {.cameras = {{.layer_sizes = {1250, 20000}}}});
  edge.set_egress_rate(BitRate::from_transfer((4 * 1250) + 50000, kPeriod));
  for (size_t index = 0; index < 4; ++index) edge.add_viewers(index, 1);
  edge.run_for(2s);
  EXPECT_EQ(edge.count_served_viewers(/*layer=*/0, /*camera_index=*/0), 4);
  EXPECT_EQ(edge.count_served_viewers(/*layer=*/1, /*camera_index=*/0), 2);
}

TEST(EdgeAdmission, TheNewestOfAnEarlyAudienceThatExceedsTheUplinkAreEndedOnce) {
  EdgeProcess edge(2);
  edge.set_publishing(false);
  edge.set_egress_rate(kViewerBaseRate * 10.5);
  edge.add_viewers(0, 15);
  edge.add_viewers(1, 15);
  edge.run_for(15s);
  edge.set_publishing(true);
  edge.run_for(2s);
  const size_t served_count = edge.count_served_viewers();
  EXPECT_THAT(served_count, testing::AnyOf(9, 10));
  EXPECT_EQ(edge.count_ended_viewers(SessionEndReason::kEgressFull), 30 - served_count);
  for (const auto& thread : edge.threads) EXPECT_EQ(thread->viewers.front()->error, std::nullopt);
}

TEST(EdgeAdmission, ViewersWhoJoinWhileTheStudioIsOffTheAirCountWithTheEarlierRate) {
  EdgeProcess edge(1);
  edge.set_egress_rate(kViewerBaseRate * 6.5);
  edge.add_viewers(0, 1);
  edge.run_for(1s);
  edge.set_publishing(false);
  for (int count = 0; count < 10; ++count) {
    edge.add_viewers(0, 1);
    edge.run_for(1s);
  }
  EXPECT_EQ(edge.threads[0]->viewers.size(), 6);
}

TEST(EdgeAdmission, NeitherAWideViewNorTheOthersSoundCountsForEachWaitingViewer) {
  AdmissionController admission;
  const size_t index = admission.add_member({.is_edge = true});
  admission.set_budget({.egress_rate = BitRate::from_mbps(200)});
  // 200 viewers wait for 4 streams each, and one receives 32 streams of 0.15 Mbps. All have 0.1 Mbps of sound.
  EgressDemand demand{.receiving_count = 1,
                      .waiting_count = 200,
                      .base_rate = BitRate::from_mbps(4.8),
                      .requested_rate = BitRate::from_mbps(4.8),
                      .packet_rate = BitRate::from_mbps(20.1),
                      .stream_count = 32,
                      .ranking_count = 201,
                      .ranked_stream_count = 832};
  admission.request_egress(TimePoint(), index, demand);
  EXPECT_EQ(admission.find_refusal(index), std::nullopt);
  admission.set_budget({.egress_rate = BitRate::from_mbps(140)});
  EXPECT_EQ(admission.find_refusal(index), SessionEndReason::kEgressFull);
}

TEST(EdgeAdmission, ANewcomerWithAWideViewLosesItsLowRanksAndEndsNobody) {
  EdgeProcess edge(2, 1000, {.cameras = std::vector<CameraOptions>(16)});
  edge.set_egress_rate(kViewerBaseRate / 2 * 35.5);
  for (size_t count = 0; count < 30; ++count) edge.threads[count % 2]->add_viewer().set_ranking({0, 1});
  edge.run_for(2s);
  edge.add_viewers(1, 1);
  edge.run_for(20s);
  EXPECT_EQ(edge.count_served_viewers(/*layer=*/0, /*camera_index=*/1), 31);
}

TEST(EdgeAdmission, ASmallExcessOfTheUplinkEndsViewersOnlyIfItLasts) {
  EdgeProcess edge(2);
  for (size_t index = 0; index < 2; ++index) edge.add_viewers(index, 10);
  edge.run_for(2s);
  edge.set_egress_rate(kViewerBaseRate * 17.5);
  edge.run_for(8s);
  EXPECT_EQ(edge.count_served_viewers(/*layer=*/0, /*camera_index=*/2), 20);
  edge.run_for(5s);
  EXPECT_THAT(edge.count_served_viewers(), testing::AnyOf(16, 17));
}

TEST(EdgeAdmission, TheHeadersOfSmallFramesCount) {
  EdgeProcess edge(1);
  edge.set_egress_rate(kViewerBaseRate * 20.1);
  for (int count = 0; count < 20; ++count) {
    edge.add_viewers(0, 1);
    edge.run_for(300ms);
  }
  EXPECT_EQ(edge.threads[0]->viewers.size(), 18);
}

// Layer 0 for 12 viewers fills the budget, which is 90% of the stated uplink. 40 viewers try to join.
void fill_shared_line(EdgeProcess& edge, double line_to_uplink_ratio) {
  const BitRate egress_rate = kViewerBaseRate * 12;
  edge.set_egress_rate(egress_rate);
  LinkOptions link = make_link(egress_rate.to_mbps() / 0.9 * line_to_uplink_ratio);
  link.line_idle_time = std::make_shared<Duration>();
  for (int count = 0; count < 40; ++count) {
    if (!edge.find_refusal()) edge.threads[0]->add_viewer(link);
    edge.run_for(500ms);
  }
}

TEST(EdgeAdmission, EveryAdmittedViewerIsServedOnALineThatMatchesTheStatedUplink) {
  EdgeProcess edge(1);
  fill_shared_line(edge, 1);
  EXPECT_EQ(edge.threads[0]->viewers.size(), 11);
  EXPECT_EQ(edge.count_served_viewers(), 11);
}

TEST(EdgeAdmission, ExpectedFailureALineBelowTheStatedUplinkAdmitsMoreViewersAndServesFewer) {
  EdgeProcess edge(1);
  fill_shared_line(edge, 0.8);
  EXPECT_GT(edge.threads[0]->viewers.size(), 12);
  EXPECT_LT(edge.count_served_viewers(), 8);
  EXPECT_GT(edge.count_viewers([](ShowViewer& viewer) { return viewer.get_cause(3) == RefusalCause::kLastHopFull; }),
            8);
}

TEST(EdgeAdmission, ASteadyOverloadOfCpuTimeEndsNoViewerAndIsAlwaysReported) {
  EdgeProcess edge(1);
  edge.cpu_cost = 1;
  for (int count = 0; count < 60; ++count) {
    edge.add_viewers(0, 1);
    edge.run_for(500ms);
    if (count >= 40) {
      EXPECT_EQ(edge.find_refusal(), SessionEndReason::kCpuFull);
    }
  }
  EXPECT_THAT(edge.threads[0]->viewers.size(), testing::AllOf(testing::Ge(15), testing::Le(17)));
  EXPECT_EQ(edge.count_served_viewers(), edge.threads[0]->viewers.size());
}

TEST(EdgeAdmission, TheCpuTimeOfJoinsIsNotTakenForThatOfViewers) {
  EdgeProcess edge(1);
  edge.cpu_cost = 0.2;
  edge.join_cost = 0.45;
  for (int step_count = 0; step_count < 12; ++step_count) {
    edge.add_viewers(0, 6);
    edge.run_for(kStep);
  }
  edge.run_for(1s);
  EXPECT_EQ(edge.count_served_viewers(), 72);
}

TEST(EdgeAdmission, AnEarlyAudienceIsLimitedByTheCpuTimeThatItsFramesWillTake) {
  EdgeProcess edge(1);
  edge.cpu_cost = 1;
  edge.set_publishing(false);
  for (int count = 0; count < 40; ++count) {
    edge.add_viewers(0, 1);
    edge.run_for(500ms);
  }
  edge.set_publishing(true);
  edge.run_for(10s);
  const size_t served_count = edge.count_served_viewers();
  EXPECT_THAT(served_count, testing::AllOf(testing::Ge(14), testing::Le(20)));
  EXPECT_EQ(served_count + edge.count_ended_viewers(SessionEndReason::kCpuFull), edge.threads[0]->viewers.size());
}

TEST(EdgeAdmission, ACoreThatBecomesSlowerEndsTheNewestViewersAndAShortSaturationNone) {
  EdgeProcess edge(1);
  edge.cpu_cost = 1;
  edge.add_viewers(0, 16);
  edge.run_for(15s);
  edge.cpu_cost = 2;
  edge.run_for(1500ms);
  edge.cpu_cost = 1;
  EXPECT_EQ(edge.count_served_viewers(), 16);
  edge.cpu_cost = 2;
  edge.run_for(10s);
  const size_t served_count = edge.count_served_viewers();
  EXPECT_THAT(served_count, testing::AllOf(testing::Ge(7), testing::Le(10)));
  EXPECT_EQ(edge.count_ended_viewers(SessionEndReason::kCpuFull), 16 - served_count);
  EXPECT_EQ(edge.threads[0]->viewers.front()->error, std::nullopt);
}

TEST(EdgeAdmission, TheProcessIsFullOnlyIfEveryThreadIs) {
  EdgeProcess edge(2);
  edge.cpu_cost = 1;
  edge.add_viewers(0, 18);
  edge.run_for(8s);
  EXPECT_EQ(edge.threads[0]->last_hop.find_refusal(), SessionEndReason::kCpuFull);
  EXPECT_EQ(edge.find_refusal(), std::nullopt);
}

TEST(EdgeAdmission, TheProcessStaysFullWhileRefusedBrowsersWillTakeItsRoom) {
  EdgeProcess edge(1);
  Show& thread = *edge.threads[0];
  edge.cpu_cost = 1;
  edge.add_viewers(0, 10);
  edge.run_for(5s);
  for (int count = 0; count < 300; ++count)
    std::ignore = thread.last_hop.encode_refusal(thread.get_time(), SessionEndReason::kCpuFull);
  edge.run_for(1s);
  EXPECT_EQ(thread.last_hop.find_refusal(), std::nullopt);
  EXPECT_EQ(edge.find_refusal(), SessionEndReason::kCpuFull);
  edge.run_for(3s);
  EXPECT_EQ(edge.find_refusal(), std::nullopt);
}

TEST(EdgeAdmission, TheBrowsersUpperLayersExcludeNoNativeViewer) {
  AdmissionController admission;
  admission.set_core_count(1);
  const size_t browser_index = admission.add_member({.session_kind = SessionKind::kStream});
  const size_t native_index = admission.add_member({.session_kind = SessionKind::kDatagram});
  EXPECT_EQ(admission.record_cpu_use(browser_index, 0.875, 0.5), 0.875);
  EXPECT_EQ(admission.record_cpu_use(native_index, 0.125, 0.125), 0.625);
}

TEST(EdgeAdmission, ThreadsShareACpuQuota) {
  EdgeProcess edge(4);
  edge.cpu_cost = 1;
  edge.admission->set_core_count(1);
  for (size_t count = 0; count < 40; ++count) {
    edge.add_viewers(count % 4, 1);
    edge.run_for(1s);
  }
  EXPECT_EQ(edge.find_refusal(), SessionEndReason::kCpuFull);
  // 16 viewers take 80% of the quota, and each thread rounds its limit down.
  EXPECT_THAT(edge.count_served_viewers(), testing::AllOf(testing::Gt(12), testing::Le(17)));
  EXPECT_EQ(edge.count_ended_viewers(SessionEndReason::kCpuFull), 0);
}

}  // namespace
}  // namespace viewcast

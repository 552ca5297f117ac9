#include "core/last_hop/show.h"
#include "core/base/random.h"
namespace viewcast {
namespace {
TEST(HomeLine, Explore) {
  for (int n : {2,3}) for (double mbps : {1.5, 2.5, 4.0, 5.5, 8.0}) for (Duration stagger : {0ms, 5000ms}) {
    Show show({.deadline = 600ms, .config = {.site_name = "nyc", .is_edge = true}});
    LinkOptions link = make_link(mbps, 15ms);
    link.line_idle_time = std::make_shared<Duration>();
    for (int i=0;i<n;++i) { show.add_viewer(link); show.run_for(stagger); }
    show.measure(15s, 66*450ms);
    printf("n%d %.1f st%d:", n, mbps, (int)(stagger/1s));
    for (auto& v : show.viewers) { int b=0,u=0; for (int c=0;c<4;++c){b+=v->counts.frames[c][0];u+=v->counts.frames[c][1];}
      printf("  [%.2f %.2f gap %d ch %d]", b/450., u/450., (int)(v->counts.max_gap/1ms), v->counts.stream_set_change_count);}
    printf("\n");
  }
  for (int kind : {0,1}) { for (int seed=1;seed<=12;++seed) {
    Random r(seed); std::vector<double> rates; std::vector<bool> stall;
    for (int i=0;i<800;) { bool dip = kind==1 && r.draw_uniform()<0.15; int len = kind==1? 10+r.draw_index(30):5; double m = kind==0? r.draw_uniform(8,60) : dip? r.draw_uniform(1,2.5): r.draw_uniform(5,25); for(int k=0;k<len;++k,++i){rates.push_back(m); stall.push_back(r.draw_uniform()<(kind==0?0.02:0.005));} }
    Show show({.deadline = 600ms, .config = {.site_name = "nyc", .is_edge = true}});
    LinkOptions link = make_link(1, kind==0?12ms:30ms);
    link.get_mbps=[=](Duration t){return rates[t/100ms];};
    link.get_read_time=[=](Duration t){ long i=t/100ms; return stall[i]? (i+2)*100ms : (i>0&&stall[i-1])? (i+1)*100ms : t;};
    auto& v=show.add_viewer(link);
    show.measure(3s, 66*900ms);
    int b=0,u=0; for (int c=0;c<4;++c){b+=v.counts.frames[c][0];u+=v.counts.frames[c][1];}
    printf("[%.3f %.2f gap %d] ", b/3600., u/3600., (int)(v.counts.max_gap/1ms));
  } printf("\n"); }
}
}
}

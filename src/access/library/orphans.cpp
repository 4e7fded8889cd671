#include "library/orphans.h"

#include "base/or_throw.h"
#include "directory/locator.h"
#include "runtime/clock.h"

namespace headroom::library {

Orphans::Orphans(const config::ClusterFile& file, lookup::ExchangeOf exchange_of)
    : lookup_(or_throw(directory::tool_options(file).and_then([&](auto options) {
          return lookup::Lookup::start(file.settings, std::move(options));
      }))) {
    lookup_->set_exchanges(std::move(exchange_of));
}

std::size_t Orphans::poll(gateway::Checker& checker, Incarnation present, Listener& listener) {
    listener_ = &listener;
    present_ = present;
    std::size_t events = checker.poll(*this);
    const Instant now = runtime::now();
    if (now < ask_at_) return events;
    ask_at_ = now + lookup::Follower::ask_every;
    const auto has_ended = [present](Incarnation each) { return each != present; };
    for (const lookup::Heard& heard : follower_.questions(now, has_ended)) {
        const lookup::News news = news_in(lookup_->ask(question_about(heard)), heard);
        for (const Report& report : follower_.on_news(heard, news)) {
            listener.on_report(report);
            ++events;
        }
    }
    return events;
}

}  // namespace headroom::library

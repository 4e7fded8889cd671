#include "broker/broker.h"

#include "broker/v1.h"

namespace headroom::broker {
namespace {

class VenueBroker final : public Broker {
public:
    VenueBroker(Host& host, const Settings& settings, NodeId self, const Reference& founding,
                Outlet& outlet)
        : Broker(host, settings, nullptr),
          self_(self),
          founded_with_(founding.extent()),
          reference_(founding),
          outlet_(outlet),
          securities_(reference_),
          stops_(settings.topology, clearing_),
          orders_(settings, logins_, clearing_, observer_,
                  {host, reference_, securities_, stops_, outlet}),
          bookings_(reference_, securities_, orders_, clearing_),
          held_(host, bookings_, stops_) {
        clearing_.name_holders_by(reference_);
    }

    [[nodiscard]] const Reference& reference() const override { return reference_; }
    [[nodiscard]] const std::string& bookmark() const override { return bookmark_; }

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (follows_v1_) replay_v1(now, frame);
        if (from == self_) return on_link(now, frame);
        host_.dispatch<DropConfirm>(frame, [&](const DropConfirm& confirm) {
            const auto end = ends_at_start_.extract(confirm.shard);
            if (end && confirm.saved > end.mapped()) outlet_.on_books_lost(confirm.shard);
        });
        host_.dispatch<venue::ExchangeControl>(frame, [&](const venue::ExchangeControl& control) {
            if (control.action > venue::ExchangeAction::cancel_all) return host_.reject_frame();
            on_control(now, from, control);
        });
        host_.dispatch<VenueCommand>(frame, [&](const VenueCommand& command) {
            if (command.action > VenueAction::dismiss_account) return host_.reject_frame();
            if (command.id != last_answer_.id) last_answer_ = carry_out(now, command);
            host_.send(from, last_answer_);
        });
        Counter::on_message(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        orders_.on_tick(now);
        held_.on_tick(now);
        if (!follows_v1_) stops_.tell_ledgers();
        flush(now);
        return has_backlog() || held_.has_work() ? now + 2 * settings_.tick : now + drop_heartbeat;
    }

    [[nodiscard]] Buffer save(Instant now) const override {
        Buffer bytes = wire::encode(std::pair{saved_magic, saved_version});
        wire::put(bytes, Saved{Counter::save(now),
                               orders_.keep(),
                               bookings_.trades().save(),
                               held_.save(),
                               stops_.save(),
                               {reference_.since(founded_with_), reference_.revised_since(0),
                                reference_.restated_since(0)},
                               bookmark_});
        return bytes;
    }

    Result<> restore(Instant now, Bytes bytes) override {
        std::pair<std::uint64_t, std::uint32_t> format;
        if (!wire::take(bytes, format) || format.first != saved_magic) {
            return failure(
                "these are the books of a simulated exchange; a real venue needs a "
                "cluster that has never traded on this node");
        }
        if (format.second < 1 || format.second > saved_version) {
            return failure("the adapter's books have version {}, but this program reads {}",
                           format.second, saved_version);
        }
        follows_v1_ = format.second == 1;
        auto saved = follows_v1_ ? v1::decode_saved(bytes) : wire::decode<Saved>(bytes);
        if (saved) {
            if (auto restored = Counter::restore(now, saved->counter); !restored) return restored;
            stops_.restore(saved->stopped);
        }
        if (!saved || !learn(saved->reference) ||
            !orders_.take_back(now, std::move(saved->orders), follows_v1_)) {
            return failure("the adapter's books are damaged");
        }
        for (std::uint32_t shard = 0; shard < settings_.topology.shards; ++shard) {
            ends_at_start_[shard] = clearing_.drop_copy(shard).end();
        }
        for (const Trade& trade : saved->trades) bookings_.trades().add(trade);
        held_.restore(std::move(saved->held));
        if (follows_v1_) bookings_.follow_v1(), held_.follow_v1();
        bookmark_ = std::move(saved->bookmark);
        return {};
    }

private:
    venue::Orders& orders() override { return orders_; }
    [[nodiscard]] const venue::Orders& orders() const override { return orders_; }

    [[nodiscard]] std::string doubt() const override {
        const std::string held = held_.doubt();
        return held.empty() ? orders_.doubt() : held;
    }

    bool learn(const Learned& news) {
        securities_.clear();
        if (!reference_.add(news.additions)) return false;
        reference_.take(news.restated);
        if (news.edition.number > reference_.edition()) reference_.take(news.edition);
        return true;
    }

    void on_link(Instant now, Frame frame) {
        host_.dispatch<StateChanged>(frame,
                                     [&](auto changed) { orders_.set_state(changed.state); });
        host_.dispatch<LossSuspected>(frame, [&](auto) { orders_.ask_about_all(now); });
        host_.dispatch<Restarted>(frame, [&](auto) { orders_.on_restart(now); });
        host_.dispatch<Bookmarked>(frame, [&](const auto& set) { bookmark_ = set.bookmark; });
        host_.dispatch<Reported>(frame, [&](const Reported& reported) { on(now, reported); });
        host_.dispatch<Learned>(frame, [&](const Learned& news) { on(now, news); });
    }

    void replay_v1(Instant now, Frame frame) {
        if (frame.type == v1::reported_type) {
            if (const auto reported = v1::decode_reported(frame.body)) on(now, *reported);
        } else if (frame.type == v1::shard_view_type) {
            if (const auto news = v1::decode_shard_view(frame.body)) on(now, *news);
        }
    }

    void on(Instant now, const Reported& reported) {
        if (!adapter::is_trade(reported.event.news)) return orders_.on_event(now, reported.event);
        held_.on_report(now, {reported.event, reference_.date(), reference_.edition()});
    }

    void on(Instant now, const Learned& news) {
        // A late report about a former holder must be held, and not booked for the next.
        std::set<AccountId> gone;
        for (const RestatedAccount& each : news.restated) {
            if (each.generation > reference_.generation_at(each.id)) gone.insert(each.id);
        }
        if (!learn(news)) return host_.reject_frame();
        if (!gone.empty()) orders_.forget(gone), bookings_.trades().dismiss_all_of(gone);
        held_.on_reference_changed(now);
    }

    VenueAnswer carry_out(Instant now, const VenueCommand& command) {
        VenueAnswer answer{command.id};
        if (command.action == VenueAction::list) {
            held_.list(answer);
            orders_.list(answer.orders);
            return answer;
        }
        const bool ends = command.action == VenueAction::end_order;
        answer.count = ends ? (orders_.end(now, command.target) ? 1 : 0) : held_.dismiss(command);
        if (answer.count == 0) {
            answer.error = ends ? "no such order waits for the venue; cancel an open one first"
                                : "no such report is held";
            return answer;
        }
        host_.log(Severity::alert,
                  fmt::format(
                      "{:?} {} {:?}: {:?}", command.who,
                      ends ? "ended order" : fmt::format("dismissed {} held, named", answer.count),
                      command.target, command.why));
        return answer;
    }

    NodeId self_;
    Extent founded_with_;
    Reference reference_;
    Outlet& outlet_;
    SecurityIndex securities_;
    Stops stops_;
    PlacedOrders orders_;
    Bookings bookings_;
    HeldReports held_;
    std::string bookmark_;
    VenueAnswer last_answer_;
    bool follows_v1_ = false;
    // Of the drop copies whose shards have yet to confirm, and so have been sent nothing since.
    std::map<std::uint32_t, std::uint64_t> ends_at_start_;
};

}  // namespace

std::unique_ptr<Broker> make_broker(Host& host, const Settings& settings, NodeId self,
                                    const Reference& founding, Outlet& outlet) {
    return std::make_unique<VenueBroker>(host, settings, self, founding, outlet);
}

}  // namespace headroom::broker

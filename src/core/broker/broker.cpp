#include "broker/broker.h"

#include "broker/placed_orders.h"
#include "broker/securities.h"
#include "broker/trades.h"
#include "protocol/operator.h"

namespace headroom::broker {
namespace {

using adapter::Event;
using adapter::News;

constexpr std::uint64_t saved_magic = 0x5245'4b4f'5242'5248;  // "HRBROKER"
constexpr std::uint32_t saved_version = 1;

struct Saved {
    Buffer counter;
    PlacedOrders::Kept orders;
    std::vector<Trade> trades;
    std::vector<Event> unbooked;
    Additions additions;
    Edition edition;
    std::string bookmark;
};

class VenueBroker final : public Broker {
public:
    VenueBroker(Host& host, const Settings& settings, NodeId self, const Reference& founding,
                Outlet& outlet)
        : Broker(host, settings, nullptr),
          self_(self),
          founded_with_(founding.extent()),
          reference_(founding),
          outlet_(outlet),
          orders_(host, settings, founding.accounts().size() + settings.additions_max, reference_,
                  logins_, clearing_, observer_, outlet) {}

    [[nodiscard]] const Reference& reference() const override { return reference_; }
    [[nodiscard]] const std::string& bookmark() const override { return bookmark_; }

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (from == self_) return on_link(now, frame);
        host_.dispatch<DropConfirm>(frame, [&](const DropConfirm& confirm) {
            const auto end = ends_at_start_.extract(confirm.shard);
            if (end && confirm.saved > end.mapped()) outlet_.on_books_lost(confirm.shard);
        });
        host_.dispatch<ShardView>(frame, [&](const ShardView& view) {
            if (!learn(view.additions, view.edition)) return host_.reject_frame();
            book_held(now);
        });
        host_.dispatch<venue::ExchangeControl>(frame, [&](const venue::ExchangeControl& control) {
            if (control.action > venue::ExchangeAction::cancel_all) return host_.reject_frame();
            on_control(now, from, control);
        });
        Counter::on_message(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        orders_.on_tick(now);
        flush(now);
        return has_backlog() ? now + 2 * settings_.tick : now + drop_heartbeat;
    }

    [[nodiscard]] Buffer save(Instant now) const override {
        Buffer bytes = wire::encode(std::pair{saved_magic, saved_version});
        wire::put(bytes,
                  Saved{Counter::save(now), orders_.keep(), trades_.save(), unbooked_,
                        reference_.since(founded_with_), reference_.revised_since(0), bookmark_});
        return bytes;
    }

    Result<> restore(Instant now, Bytes bytes) override {
        std::pair<std::uint64_t, std::uint32_t> format;
        if (!wire::take(bytes, format) || format.first != saved_magic) {
            return failure(
                "these are the books of a simulated exchange; a real venue needs a "
                "cluster that has never traded on this node");
        }
        if (format.second != saved_version) {
            return failure("the adapter's books have version {}, but this program reads {}",
                           format.second, saved_version);
        }
        auto saved = wire::decode<Saved>(bytes);
        if (saved) {
            if (auto restored = Counter::restore(now, saved->counter); !restored) return restored;
        }
        if (!saved || !learn(saved->additions, saved->edition) ||
            !orders_.take_back(now, std::move(saved->orders))) {
            return failure("the adapter's books are damaged");
        }
        for (std::uint32_t shard = 0; shard < settings_.topology.shards; ++shard) {
            ends_at_start_[shard] = clearing_.drop_copy(shard).end();
        }
        for (const Trade& trade : saved->trades) trades_.add(trade);
        for (const Event& trade : saved->unbooked) hold(trade);
        bookmark_ = std::move(saved->bookmark);
        return {};
    }

private:
    venue::Orders& orders() override { return orders_; }
    [[nodiscard]] const venue::Orders& orders() const override { return orders_; }

    bool learn(const Additions& additions, const Edition& edition) {
        if (!reference_.add(additions)) return false;
        if (edition.number > reference_.edition()) reference_.take(edition);
        return true;
    }

    void on_link(Instant now, Frame frame) {
        host_.dispatch<StateChanged>(frame,
                                     [&](auto changed) { orders_.set_state(changed.state); });
        host_.dispatch<LossSuspected>(frame, [&](auto) { orders_.ask_about_all(now); });
        host_.dispatch<Bookmarked>(frame, [&](const auto& set) { bookmark_ = set.bookmark; });
        host_.dispatch<Reported>(frame, [&](const Reported& reported) {
            const Event& event = reported.event;
            if (event.news < News::fill) return orders_.on_event(now, event);
            const std::uint64_t key = Trades::key_of(event.trade);
            if (held_keys_.contains(key)) return;
            if (book(now, event)) {
                if (awaited_keys_.contains(key)) book_held(now);
                return;
            }
            hold(event);
            host_.log(
                Severity::alert,
                fmt::format("trade {} is held until its account and instrument are "
                            "imported, or the trade that it undoes comes: account '{}', "
                            "symbol '{}', quantity {}",
                            event.trade, event.account,
                            event.security.symbol + event.security.underlying, event.quantity));
        });
    }

    void hold(const Event& trade) {
        unbooked_.push_back(trade);
        held_keys_.insert(Trades::key_of(trade.trade));
        if (trade.news != News::fill) awaited_keys_.insert(Trades::key_of(trade.undoes));
    }

    // One may be what an earlier one waits for.
    void book_held(Instant now) {
        for (std::size_t before = SIZE_MAX; unbooked_.size() < before;) {
            before = unbooked_.size();
            held_keys_.clear();
            awaited_keys_.clear();
            for (const Event& trade : std::exchange(unbooked_, {})) {
                if (!book(now, trade)) hold(trade);
            }
        }
    }

    // False if it can't yet be told what traded.
    bool book(Instant now, const Event& event) {
        const std::uint64_t key = Trades::key_of(event.trade);
        if (trades_.has(key)) return true;
        if (event.quantity < 0 || event.quantity > order_quantity_max) return false;
        if (event.news != News::fill) return undo(now, event, key);
        if (event.quantity == 0) return true;
        if (const auto ours = orders_.on_fill(now, event)) {
            trades_.add(
                {key, 0, ours->price, ours->account, ours->instrument, ours->quantity, ours->side});
            return true;
        }
        const auto trade = stated_in(event, key);
        if (!trade) return false;
        post(now, *trade, trade->side);
        trades_.add(*trade);
        return true;
    }

    bool undo(Instant now, const Event& event, std::uint64_t key) {
        Trade* standing = trades_.standing(Trades::key_of(event.undoes));
        // A bust may repeat the terms of a trade that is forgotten, or has yet to come.
        auto undone = standing != nullptr ? *standing : stated_in(event, key);
        if (!undone || (standing == nullptr && event.news != News::bust)) return false;
        post(now, *undone, undone->side == Side::buy ? Side::sell : Side::buy);
        undone->price = event.price;
        undone->quantity = event.news == News::bust ? 0 : static_cast<std::int32_t>(event.quantity);
        post(now, *undone, undone->side);
        if (standing != nullptr) *standing = *undone;
        trades_.add({.key = key, .corrects = standing != nullptr ? standing->key : 0});
        orders_.on_undone(now, event);
        return true;
    }

    [[nodiscard]] std::optional<Trade> stated_in(const Event& event, std::uint64_t key) const {
        const auto account = reference_.find_account(event.account);
        const auto instrument = find_security(reference_, event.security);
        if (!account || !instrument || event.quantity == 0) return std::nullopt;
        return Trade{key,       0,           event.price,
                     *account,  *instrument, static_cast<std::int32_t>(event.quantity),
                     event.side};
    }

    void post(Instant now, const Trade& trade, Side side) {
        if (trade.quantity == 0) return;
        clearing_.on_fill(now, {.price = trade.price,
                                .account = trade.account,
                                .instrument = trade.instrument,
                                .quantity = trade.quantity,
                                .side = side});
    }

    NodeId self_;
    Extent founded_with_;
    Reference reference_;
    Outlet& outlet_;
    PlacedOrders orders_;
    Trades trades_;
    std::vector<Event> unbooked_;
    std::set<std::uint64_t> held_keys_;
    std::set<std::uint64_t> awaited_keys_;  // Of the trades that those undo.
    std::string bookmark_;
    // Of the drop copies whose shards have yet to confirm, and so have been sent nothing since.
    std::map<std::uint32_t, std::uint64_t> ends_at_start_;
};

}  // namespace

std::unique_ptr<Broker> make_broker(Host& host, const Settings& settings, NodeId self,
                                    const Reference& founding, Outlet& outlet) {
    return std::make_unique<VenueBroker>(host, settings, self, founding, outlet);
}

}  // namespace headroom::broker

#include "venue/exchange.h"

#include <set>

#include "model/run.h"
#include "model/underlyings.h"
#include "prices/client.h"
#include "protocol/editions.h"
#include "venue/counter.h"
#include "venue/market.h"

namespace headroom::venue {
namespace {

// Once contracts have been revised or added, the saved books begin with a head that has those. Up
// to version 8 it lacked this magic and the version after it.
constexpr std::uint64_t head_magic = 0x4441'4548'5244'4548;        // "HEDRHEAD"
constexpr std::uint64_t contracts_magic = 0x544e'4f43'5244'4548;   // "HEDRCONT"
constexpr std::uint64_t amendments_magic = 0x444e'4d41'5244'4548;  // "HEDRAMND"

// A killed exchange replays the messages that it stored, and release 0.1's end sooner. Zeros do for
// what they lack.
std::size_t bytes_lacking(Frame frame) {
    const std::size_t size = frame.body.size();
    if (frame.type == ExchangeControl::type && size == offsetof(ExchangeControl, overtrading)) {
        return sizeof(Overtrading);
    }
    Bytes rest = frame.body;
    std::array<std::uint64_t, 3> numbers{};
    std::uint32_t requests = 0;
    const bool is_batch =
        frame.type == OrderBatch::type && wire::take(rest, numbers) && wire::take(rest, requests);
    return is_batch && rest.size() == requests * sizeof(OrderRequest) ? sizeof requests : 0;
}

// The stored messages that have contracts, in today's layout. Empty for any other.
Buffer with_todays_contracts(Frame frame, StoredLayout layout) {
    const auto anew = [](const auto& message) {
        return message ? wire::encode(*message) : Buffer{};
    };
    if (layout.release == Release::current) return {};
    if (frame.type == EditionPart::type) return anew(wire::decode<EditionPart>(frame.body, layout));
    if (frame.type != EditionAnswer::type) return {};
    return anew(wire::decode<EditionAnswer>(frame.body, layout));
}

// Those of instruments added while trading are unknown until they tick.
std::vector<Price> opening_prices(const Settings& settings, const Reference& reference) {
    std::vector<Price> prices = reference.opening_prices();
    prices.resize(prices.size() + settings.additions_max, market_price);
    return prices;
}

class SimulatedExchange final : public Counter {
public:
    SimulatedExchange(Host& host, const Settings& settings, const Reference& reference,
                      ExchangeObserver* observer, const Mischief& mischief)
        : Counter(host, settings, observer),
          founded_with_(reference.extent()),
          reference_(reference),
          prices_(host, settings, opening_prices(settings, reference)),
          market_(settings, reference.accounts().size() + settings.additions_max, logins_,
                  clearing_, observer_, [this](InstrumentId id) { return latest_price(id); }) {
        clearing_.set_mischief(mischief);
        clearing_.follow_editions_of(reference_);
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (prices_.on_message(now, from, frame)) return;
        const auto on_ping = [&](ExchangePing ping) { host_.send(from, ExchangePong{ping, now}); };
        if (host_.dispatch<ExchangePing>(frame, on_ping)) return;
        const Buffer upgraded = with_todays_contracts(frame, inputs_layout_);
        if (!upgraded.empty()) frame.body = upgraded;
        if (editions_.on_message(host_, from, frame, reference_,
                                 [&](const auto& all) { take(all); }))
            return;
        if (host_.dispatch<EditionAnswer>(frame, [&](const auto& answer) { take(answer); })) return;
        has_news_ = true;
        Buffer lengthened;
        if (const std::size_t lacking = bytes_lacking(frame)) {
            lengthened.assign(frame.body.begin(), frame.body.end());
            lengthened.resize(frame.body.size() + lacking);
            frame.body = lengthened;
        }
        host_.dispatch<DropConfirm>(frame, [&](const DropConfirm& confirm) {
            if (!follows_v7_ && confirm.shard < settings_.topology.shards)
                market_.on_shard_heard(now, confirm.shard);
        });
        Counter::on_message(now, from, frame);
        host_.dispatch<OutsideTrade>(frame,
                                     [&](const auto& trade) { on_outside(now, from, trade); });
        host_.dispatch<ExchangeControl>(frame,
                                        [&](const auto& ask) { on_mischief(now, from, ask); });
    }

    Instant on_tick(Instant now) override {
        const Instant next_ping = prices_.on_tick(now);
        if (now >= flush_at_) {
            // After a restart it has the opening prices, which must trigger nothing.
            if (now < prices_.fresh_until()) market_.trigger_stops(now);
            market_.advance(now);
            flush(now);
            flush_at_ = now + std::max(2 * settings_.tick, settings_.gateway_tick());
            has_news_ = false;
        }
        if (has_news_ || has_backlog()) return std::min(next_ping, flush_at_);
        return std::min(next_ping, std::max(flush_at_, market_.next_due(next_ping)));
    }

    [[nodiscard]] Buffer save(Instant now) const override {
        Buffer books = Counter::save(now);
        if (!is_amended_ && contracts_.empty() && editions_.gathered.rest_from == 0) return books;
        Buffer head = wire::encode(std::pair{head_magic, counter_version});
        if (!contracts_.empty()) {
            wire::put(head, std::pair{contracts_magic, known_});
            wire::put(head, contracts_);
        }
        wire::put(head,
                  std::pair{amendments_magic, amendments_since(reference_, {0, founded_with_})});
        wire::put(head, editions_);
        books.insert(books.begin(), head.begin(), head.end());
        return books;
    }

    Result<> restore(Instant now, Bytes bytes) override {
        const auto skip = [&](std::uint64_t wanted) {
            std::uint64_t magic = 0;
            Bytes rest = bytes;
            if (!wire::take(rest, magic) || magic != wanted) return false;
            bytes = rest;
            return true;
        };
        std::uint32_t version = 0;
        const auto take_part = [&](auto& part) {
            return wire::take(bytes, part, layout_of(version));
        };
        if (skip(head_magic) && (!take_part(version) || version > counter_version)) {
            return failure(
                "the exchange's saved contracts have version {}, but this program reads {}",
                version, counter_version);
        }
        Amendments all;
        if ((skip(contracts_magic) && !(take_part(known_) && take_part(contracts_))) ||
            (skip(amendments_magic) && !(take_part(all) && take_part(editions_) && take(all)))) {
            return failure("the exchange's saved contracts are damaged");
        }
        std::pair<std::uint64_t, std::uint32_t> format;
        Bytes rest = bytes;
        follows_v7_ = wire::take(rest, format) && format.second <= 7;
        inputs_layout_ = layout_of(format.second);
        return Counter::restore(now, bytes);
    }

private:
    Orders& orders() override { return market_; }
    [[nodiscard]] const Orders& orders() const override { return market_; }
    [[nodiscard]] bool trades_only_while_it_runs() const override { return true; }

    // An amend's order may end with nothing under its token, and its client would then take it for
    // rejected. A record of each would cost the ledgers too much.
    void before_closing(Instant /*now*/, Login& login) override {
        if (follows_v7_) return;
        std::set<std::uint64_t> unheard;
        for (const Report& report : login.session->reports.unconfirmed()) {
            // One that still rests is in the login's list.
            if (report.kind == ReportKind::amended && login.find(report.token.serial) == no_slot)
                unheard.insert(report.token.serial);
        }
        if (unheard.empty()) return;
        login.recent->visit_unsaved(login.id, *unheard.begin() - 1, [&](DropEvent amend) {
            if (!unheard.contains(amend.token.serial)) return;
            amend.kind = DropKind::amended;
            amend.connection = DropEvent::ordinary;
            amend.id = amend.replaces = 0;
            clearing_.drop_copy(clearing_.shard_of(amend.account)).push(amend);
        });
    }

    bool take(const Amendments& amendments) {
        auto amended = amend(reference_, amendments);
        if (!amended) return false;
        reference_ = std::move(*amended);
        if (ContractsKnown::in(reference_).covers(known_)) contracts_ = {};
        return is_amended_ = true;
    }

    void take(const EditionAnswer& answer) {
        if (!known_.covers(answer.known) || known_.covers(answer.latest)) return;
        known_ = answer.latest;
        for (const Revised& each : answer.contracts) {
            const std::size_t index = index_of(each.instrument);
            contracts_.resize(std::max(contracts_.size(), index + 1));
            contracts_[index] = each;
        }
    }

    void on_outside(Instant now, NodeId from, const OutsideTrade& trade) {
        if (trade.quantity <= 0 || trade.side > Side::sell) return host_.reject_frame();
        if (outside_trades_.insert(trade.id).second) {
            clearing_.on_fill(now, {.price = trade.price,
                                    .account = trade.account,
                                    .instrument = trade.instrument,
                                    .quantity = trade.quantity,
                                    .side = trade.side});
        }
        on_control(now, from, {.id = trade.id});
    }

    void on_mischief(Instant now, NodeId from, const ExchangeControl& control) {
        switch (control.action) {
            case ExchangeAction::query:
            case ExchangeAction::cancel_all:
                break;
            case ExchangeAction::set_mischief:
                clearing_.set_mischief(control.mischief);
                market_.set_overtrading(control.overtrading);
                break;
            case ExchangeAction::stall_fills:
                clearing_.stall_until(now + control.stall);
                break;
            default:
                return host_.reject_frame();
        }
        on_control(now, from, control);
    }

    [[nodiscard]] Contract contract_of(InstrumentId id) const {
        const std::uint32_t index = index_of(id);
        if (index < contracts_.size() && contracts_[index].instrument == id)
            return contracts_[index].contract;
        return reference_.is_listed(id) ? reference_.contract(id) : Contract{};
    }

    [[nodiscard]] std::optional<Price> latest_price(InstrumentId id) const {
        if (const Contract contract = contract_of(id); contract.is_option()) {
            // Its place has its volatility, if that has ticked.
            const Contract option = model::at_tick(contract, tick_of(id).value_or(Price{}));
            const std::optional<Price> underlying = tick_of(option.underlying);
            if (!underlying) return std::nullopt;
            return price_near(model::value_of(option, *underlying));
        }
        return tick_of(id);
    }

    [[nodiscard]] std::optional<Price> tick_of(InstrumentId id) const {
        const std::span<const Price> prices = prices_.prices();
        const std::uint32_t index = index_of(id);
        if (index >= prices.size() || prices_.id_at(index) != id || prices[index] == market_price) {
            return std::nullopt;
        }
        return prices[index];
    }

    const Extent founded_with_;
    Reference reference_;
    EditionFollower editions_;
    bool is_amended_ = false;
    // These two are from an earlier release's books, until a ledger has told as much. By index.
    std::vector<Revised> contracts_;
    ContractsKnown known_{0, founded_with_};
    prices::Client prices_;
    Market market_;
    std::set<std::uint64_t> outside_trades_;
    Instant flush_at_;
    bool has_news_ = false;
    // The inputs that follow such books are replayed as then, when a silent shard's positions aged.
    bool follows_v7_ = false;
    StoredLayout
        inputs_layout_;  // Of the messages that follow the books that it was restored from.
};

}  // namespace

std::unique_ptr<Exchange> make_exchange(Host& host, const Settings& settings,
                                        const Reference& reference, ExchangeObserver* observer,
                                        const Mischief& mischief) {
    return std::make_unique<SimulatedExchange>(host, settings, reference, observer, mischief);
}

}  // namespace headroom::venue

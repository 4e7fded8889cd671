#include "operate/retirements.h"

#include "archive/topics.h"
#include "operate/journals.h"

namespace headroom::operate {
namespace {

// Follows one exchange's lists, and what it has reported of their orders since.
class Listed {
public:
    void on_event(const DropEvent& event) {
        const Key key{event.token.incarnation, event.token.serial};
        if (event.kind == DropKind::resting) orders_.try_emplace(key, Order{event});
        const auto found = orders_.find(key);
        if (found == orders_.end()) return;
        auto& [order, fills] = found->second;
        if (event.kind == DropKind::fill && fills.insert(event.id).second)
            order.quantity -= event.quantity;
        if (event.kind == DropKind::released) order.quantity -= event.quantity;
        if (order.quantity <= 0) orders_.erase(found);
    }

    void cancel_all(std::int64_t wall_ns, Estate& estate) const {
        for (const auto& [key, order] : orders_) {
            if (estate.unlisted.contains(key.first)) continue;
            estate.cancels.push_back({.kind = records::Kind::report,
                                      .report = ReportKind::cancelled,
                                      .token = order.open.token,
                                      .quantity = order.open.quantity,
                                      .price = order.open.price,
                                      .wall_us = wall_ns / 1000,
                                      .cause = CancelCause::exchange});
        }
    }

private:
    using Key = std::pair<Incarnation, std::uint64_t>;
    struct Order {
        DropEvent open;
        std::set<std::uint64_t> fills;
    };

    std::map<Key, Order> orders_;
};

}  // namespace

Result<std::vector<Retirement>> find_retirements(Session& session, std::uint32_t shard,
                                                 journal::Index last) {
    std::vector<Retirement> all;
    const auto visit = [&](const journal::Entry& entry) {
        return for_each<Command>(entry.bytes, [&](const Command& command) {
            if (command.kind == CommandKind::retire_exchange && entry.index <= last &&
                std::ranges::count(all, command.target, &Retirement::exchange) == 0) {
                all.push_back({command.target, entry.index, command.wall_ns});
            }
        });
    };
    return read_what_is_left(session, journal::journal_of_shard(shard), visit,
                             {archive::about_retirements()})
        .map([&] { return std::move(all); });
}

Result<Estate> find_estate(Session& session, std::uint32_t shard, const Retirement& retirement) {
    Estate estate;
    Listed listed;
    const auto follow = [&]<class Any>(const Any& record) {
        if constexpr (std::is_same_v<Any, records::Sealed>) {
            estate.unlisted.insert(record.incarnation);
        } else if constexpr (std::is_same_v<Any, records::Dropped>) {
            if (record.exchange != retirement.exchange) return;
            for (const DropEvent& event : record.events) {
                if (event.kind == DropKind::login_closed)
                    estate.unlisted.erase(event.token.incarnation);
                listed.on_event(event);
            }
        }
    };
    const auto visit = [&](const journal::Entry& entry) {
        return entry.index > retirement.entry ? Result<>{}
                                              : records::for_each_record(entry.bytes, follow);
    };
    return read_what_is_left(session, journal::journal_of_shard(shard), visit).map([&] {
        listed.cancel_all(retirement.wall_ns, estate);
        return std::move(estate);
    });
}

}  // namespace headroom::operate

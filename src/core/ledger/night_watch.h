// Notes the closing prices, settles fills that come after an expiry or a delisting, and looks for
// splits that nobody has entered.
//
// The books of a stock that split in the night are in old shares, and its first price is for new
// ones. However long that price lasts, it is no gain and no loss. So the stock and its holders wait
// as they do after a split, until the price comes back, the split is entered, or an operator says
// that the move is real.
#pragma once

#include "ledger/office.h"
#include "ledger/prices/doubts.h"
#include "prices/client.h"

namespace headroom::ledger {

class NightWatch {
public:
    NightWatch(Office& office, const prices::Client& market, const Doubts& doubts)
        : office_(office), market_(market), doubts_(doubts) {}

    // True if it has made some stock or account wait.
    [[nodiscard]] bool on_tick(Instant now);

private:
    struct Watched {
        Price last;
        Price noted;         // About where a successor would count from.
        int moves_left = 0;  // Until it is no longer early in its day.
    };

    struct WideClose {
        InstrumentId underlying{};
        Price noted;
        Price in_force;
    };

    void list_stocks(bool is_fresh);
    bool follow_stocks(records::StocksFollowed& record, bool only_moved);
    void follow_superseded(records::StocksFollowed& record);
    void note_closes(Instant now);
    void mend_wide_closes(Instant now);
    void mend_closes();
    void settle_doubted_closes();
    [[nodiscard]] bool is_near_lasted(InstrumentId id, Price price, float ranges) const;
    [[nodiscard]] bool is_undone(InstrumentId id, Price close, Price price) const;
    bool doubts(InstrumentId stock, Price last, bool is_early);

    Office& office_;
    const prices::Client& market_;
    const Doubts& doubts_;
    boost::unordered_flat_map<InstrumentId, Watched> watched_;
    std::vector<UnderlyingPrice> lasts_;  // Of those. It finds the few that have moved quickly.
    std::optional<std::pair<std::uint32_t, Extent>> listed_for_;  // The day that the night follows.
    std::optional<FeedPlace> seen_;
    std::size_t awaited_ = 0;                      // How many were, when prices were last followed.
    std::vector<UnderlyingPrice> superseded_;      // Stocks that have yet to leave such a price,
    std::uint32_t superseded_in_ = 0;              // in this edition.
    std::map<InstrumentId, double> before_close_;  // What was believed, if the close is doubted.
    std::vector<WideClose> wide_closes_;
    Instant closes_noted_at_;
};

}  // namespace headroom::ledger

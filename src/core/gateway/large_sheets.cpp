#include "gateway/large_sheets.h"

#include "gateway/tuning.h"

namespace headroom::gateway {

LargeSheets::LargeSheets(Board& board, const Moments& moments, const StretchClasses& classes,
                         const model::Underlyings& underlyings)
    : board_(board),
      moments_(moments),
      classes_(classes),
      underlyings_(underlyings),
      large_(board.accounts.size()),
      active_{large_, large_},
      sizes_(board.accounts.size()) {}

void LargeSheets::on_sheet(const Sheet& sheet) {
    sizes_[raw(sheet.account)] = {};
    const auto [of_run, rest] = board_.sheets.parts(sheet.account);
    const bool is_large = of_run.size() + rest.size() > tuning::deltas_checked_max;
    is_large ? large_.add(sheet.account) : large_.remove(sheet.account);
}

LargeSheets::Size LargeSheets::size_of(AccountId account) {
    Size& kept = sizes_[raw(account)];
    if (kept.norm != unknown) return kept;
    double norm = 0;
    double sum = 0;
    for (const auto rows : board_.sheets.parts(account)) {
        double squares = 0;
        for (const Sensitivity& row : rows) {
            if (row.slot >= underlyings_.snapshot().size()) return {HUGE_VALF, HUGE_VALF};
            const double most = std::max(row.fall, row.rise) * classes_.stride(row.slot);
            squares += most * most;
            sum += most;
        }
        norm += std::sqrt(squares);
    }
    return kept = {float_above(norm), float_above(sum)};
}

double LargeSheets::norm_since(std::size_t copy) {
    float& norm = move_norms_[copy];
    if (norm == unknown) {
        norm = float_above(classes_.norm(underlyings_.snapshot(), board_.moves.copy(copy)));
    }
    return norm;
}

void LargeSheets::keep_loss(Instant now, AccountId account) {
    const AccountLine& line = board_.accounts[raw(account)];
    const Terms terms = line.terms.load();
    const std::uint32_t word = MoveTable::word_of(line.shard, terms.lane);
    const MoveTable::Look look = moments_.look(word);
    if (!terms.lets_trade() || !look.is_late()) return;
    const bool is_stopped = terms.stop != Reason::none;
    // Orders take from what is free, and the swing from the allowance.
    const double swing = std::min(moments_.swing_due(now, word), 1e9);
    const double free = to_double(Money{line.free_micros.load()});
    const double borne = (terms.allowance.value() + free - swing * terms.unlisted.value()) / 2;
    if (terms.gross.value() * look.whole.value() <= borne) return;
    double bound = HUGE_VAL;
    if (!is_stopped) {
        const auto [norm, sum] = size_of(account);
        bound = norm * std::max(norm_since(look.from.before), norm_since(look.from.after)) +
                sum * look.old_strides();
    }
    const double loss =
        bound <= borne ? bound : board_.sheets.sum(account, board_.moves, look, is_stopped);
    board_.sheets.keep(account, board_.moves, loss, is_stopped);
}

void LargeSheets::keep_losses(Instant now) {
    if (now >= forget_at_) {
        forget_at_ = now + tuning::activity_memory;
        std::swap(active_.front(), active_.back());
        active_.front().clear();
    }
    bool is_any_late = false;
    for (std::uint32_t word = 0; word < board_.shards.size() * lane_count; ++word) {
        is_any_late = is_any_late || moments_.look(word).is_late();
    }
    if (is_any_late) {
        std::ranges::fill(move_norms_, unknown);
        move_norms_.front() = 0;
        accounts_.clear();
        active_.back().append_to(accounts_);
        std::erase_if(accounts_, [&](AccountId each) { return active_.front().has(each); });
        active_.front().append_to(accounts_);
        for (const AccountId account : accounts_) keep_loss(now, account);
    }
    board_.moves.turn.store(board_.moves.turn.load() + 1, std::memory_order_release);
}

}  // namespace headroom::gateway

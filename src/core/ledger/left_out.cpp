#include "ledger/left_out.h"

#include "records/v1/layout.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t bytes_per_tick = 32 << 10;

}  // namespace

LeftOutSearch::LeftOutSearch(Office& office, Budgets& budgets)
    : office_(office),
      budgets_(budgets),
      accounts_(office.books.founding().accounts),
      instruments_(office.books.founding().instruments) {
    if (!office.books.may_lack_old_fills()) return;
    reader_ =
        journal::make_reader(office.host, office.settings, journal::journal_of_shard(office.shard));
}

void LeftOutSearch::on_tick(Instant now) {
    if (!reader_) return;
    reader_->on_tick(now);
    for (std::size_t bytes = 0; bytes < bytes_per_tick;) {
        const auto entry = reader_->next();
        if (reader_->losses() != 0) {
            return give_up(
                "its oldest entries are in no archive; put the old packs back and "
                "restart, or load the clearer's statement");
        }
        if (!entry && !reader_->at_end()) return;
        if (!entry || entry->bytes.front() != records::v1::format) return finish(now);
        const Result<> sound =
            records::for_each_record(entry->bytes, [&](const auto& record) { read(record); });
        if (!sound) return give_up(sound.error());
        bytes += entry->bytes.size();
    }
}

void LeftOutSearch::read(const Command& command) {
    if (command.kind == CommandKind::add_accounts) accounts_ += command.accounts.size();
    if (command.kind == CommandKind::add_instruments) instruments_ += command.instruments.size();
}

void LeftOutSearch::read(const records::Dropped& record) {
    for (const DropEvent& event : record.events) {
        if (event.kind != DropKind::fill || !cursors_[record.exchange].note_fill(event.id)) {
            continue;
        }
        const bool was_booked = raw(event.account) < accounts_ &&
                                raw(event.instrument) < instruments_ &&
                                event.token.unit_charge >= Money{};
        const bool is_ours = office_.books.places().has(event.account);
        if (!was_booked && is_ours && event.quantity > 0) note(event);
    }
}

void LeftOutSearch::note(const DropEvent& fill) {
    const Reference& reference = office_.books.reference();
    const bool has_left = reference.generation_at(fill.account) != 0;
    const bool has_name = office_.books.owns(fill.account) && !has_left;
    office_.host.log(
        Severity::alert,
        fmt::format(
            "release 4b40c14 left out fill {}: account {} {} {} of instrument {} at {}; {}",
            fill.id,
            has_name ? std::string(reference.account_name(fill.account))
                     : std::to_string(raw(fill.account)),
            fill.side == Side::buy ? "bought" : "sold", fill.quantity,
            reference.is_listed(fill.instrument) ? reference.instrument(fill.instrument).symbol
                                                 : std::to_string(raw(fill.instrument)),
            to_double(fill.price),
            has_left
                ? "that account has left the books"
                : "if its books still lack it, `correct` them, and then `revive` the account"));
    found_.insert(fill.account);
}

void LeftOutSearch::finish(Instant now) {
    reader_.reset();
    office_.commit(records::LeftOutHeld{{found_.begin(), found_.end()}});
    for (const AccountId id : found_) {
        if (office_.books.owns(id)) budgets_.on_account_changed(now, id);
    }
}

// The next leader tries again.
void LeftOutSearch::give_up(std::string_view cause) {
    reader_.reset();
    office_.host.log(
        Severity::alert,
        fmt::format("can't look for fills that release 4b40c14 left out of shard {}: {}",
                    office_.shard, cause));
}

}  // namespace headroom::ledger

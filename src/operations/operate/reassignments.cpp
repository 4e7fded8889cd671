#include "operate/reassignments.h"

#include "model/run.h"
#include "operate/journals.h"
#include "operate/words.h"

namespace headroom::operate {
namespace {

bool has_ended(const AccountDetail& book) {
    constexpr Money rounding{5'000};
    const AccountRow& row = book.row;
    return row.closed != 0 && row.valued != 0 && row.held_fills == 0 && book.positions.empty() &&
           book.adopted.empty() && row.exposure - row.unabsorbed < rounding;
}

}  // namespace

std::size_t unused_places(const Session& session) {
    const std::size_t places = session.founding().accounts + session.file().settings.additions_max;
    return places - std::min(places, session.reference()->accounts().size());
}

Result<> find_places(const Session& session, Revision& revision,
                     std::span<const AccountDetail> books, const Reference& stated,
                     const Recent& recent) {
    const std::size_t unused = unused_places(session);
    if (revision.accounts.size() <= unused) return {};
    const Reference& reference = *session.reference();
    const auto after = revise(reference, revision);
    if (!after) return tl::unexpected(after.error());

    // A day's close gives the last reports about an account a night to arrive.
    const std::set too_recent(recent.closed_accounts.begin(), recent.closed_accounts.end());
    std::vector<Reassignment> open;
    for (const AccountDetail& book : books) {
        const std::string name(reference.account_name(book.row.account));
        const Reassignment each{reference.full_id_at(book.row.account), name, book.row.cash};
        if (has_ended(book) && each.generation() < account_generations_max &&
            !too_recent.contains(name) && !stated.find_account(name)) {
            open.push_back(each);
        }
    }
    const std::size_t lacking = revision.accounts.size() - unused;
    if (open.size() < lacking) {
        return failure(
            "{} new accounts need places, and additions_max leaves {}; a closed account that has "
            "nothing open gives its own back after the next close-day",
            revision.accounts.size(), unused + open.size());
    }
    // Those without cash go first, and then the places that have had the fewest holders.
    std::ranges::sort(open, {}, [](const Reassignment& each) {
        return std::pair{each.former_cash != Money{}, each.former};
    });
    open.resize(lacking);
    for (std::size_t next = 0; next < lacking; ++next) {
        open[next].account = std::move(revision.accounts[unused + next]);
        open[next].cash = model::opening_cash(*after, open[next].account);
    }
    revision.accounts.resize(unused);
    revision.reassignments = std::move(open);
    return {};
}

std::string describe(const Reassignment& reassignment) {
    return fmt::format("{}: takes the place of {}, which was closed with {} of cash",
                       reassignment.account.name, reassignment.former_name,
                       money_text(reassignment.former_cash));
}

Result<> Generations::follow(Bytes entry) {
    return for_each<Command>(entry, [&](const Command& command) {
        for (const Revision& revision : command.revision) {
            for (const Reassignment& each : revision.reassignments) {
                generations_[each.place()] = each.generation();
            }
        }
    });
}

AccountId Generations::full_id_at(AccountId place) const {
    const auto found = generations_.find(place);
    return found != generations_.end() ? full_id(place, found->second) : place;
}

}  // namespace headroom::operate

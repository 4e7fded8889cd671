#include "support/stored.h"
#include "venue/v8/story.h"

namespace headroom::venue {
namespace {

TEST_F(Version8, ItsBooksOpenWholeAndTheMessageAfterThemIsReplayed) {
    begin();
    const auto old = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(old->restore(now_, support::stored("v8/books.bin")));
    const auto same = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(same->restore(now_, exchange_->save(now_)));
    const Buffer before = same->save(now_);
    EXPECT_EQ(old->save(now_), before);

    old->on_message(now_, ledger, {EditionPart::type, support::stored("v8/part.bin")});
    same->on_message(now_, ledger, {EditionPart::type, wire::encode(second_part())});
    EXPECT_EQ(rejected_frames_, 0);
    EXPECT_NE(same->save(now_), before);
    EXPECT_EQ(old->save(now_), same->save(now_));
}

TEST_F(Version8, ItsUnconfirmedEventsKeepTheirNotes) {
    exchange_ = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(exchange_->restore(now_, support::stored("v8/books.bin")));
    tell(ledger, DropConfirm{0, 2, 0});
    run_for(20ms);
    const auto find = [&](DropKind kind, std::uint64_t serial) {
        const auto found = std::ranges::find_if(drops_[0], [&](const DropEvent& each) {
            return each.kind == kind && each.token.serial == serial;
        });
        return found != drops_[0].end() ? *found : DropEvent{};
    };
    EXPECT_EQ(find(DropKind::fill, 1).filled_before(), 0);
    EXPECT_EQ(find(DropKind::unsaved, 3).replaces, 2U);
    EXPECT_EQ(find(DropKind::released, 3).cause, CancelCause::kill_switch);
}

}  // namespace
}  // namespace headroom::venue

// The FIX 4.4 tags and values that the gateway reads or writes.
#pragma once

#include <string_view>

namespace headroom::fix {

namespace tag {
inline constexpr int account = 1;
inline constexpr int avg_px = 6;
inline constexpr int begin_seq_no = 7;
inline constexpr int begin_string = 8;
inline constexpr int body_length = 9;
inline constexpr int check_sum = 10;
inline constexpr int cl_ord_id = 11;
inline constexpr int commission = 12;
inline constexpr int comm_type = 13;
inline constexpr int cum_qty = 14;
inline constexpr int currency = 15;
inline constexpr int end_seq_no = 16;
inline constexpr int exec_id = 17;
inline constexpr int exec_inst = 18;
inline constexpr int exec_ref_id = 19;
inline constexpr int handl_inst = 21;
inline constexpr int security_id_source = 22;
inline constexpr int last_mkt = 30;
inline constexpr int last_px = 31;
inline constexpr int last_qty = 32;
inline constexpr int no_lines_of_text = 33;
inline constexpr int msg_seq_num = 34;
inline constexpr int msg_type = 35;
inline constexpr int new_seq_no = 36;
inline constexpr int order_id = 37;
inline constexpr int order_qty = 38;
inline constexpr int ord_status = 39;
inline constexpr int ord_type = 40;
inline constexpr int orig_cl_ord_id = 41;
inline constexpr int poss_dup_flag = 43;
inline constexpr int price = 44;
inline constexpr int ref_seq_num = 45;
inline constexpr int security_id = 48;
inline constexpr int sender_comp_id = 49;
inline constexpr int sender_sub_id = 50;
inline constexpr int sending_time = 52;
inline constexpr int side = 54;
inline constexpr int symbol = 55;
inline constexpr int target_comp_id = 56;
inline constexpr int text = 58;
inline constexpr int time_in_force = 59;
inline constexpr int settl_type = 63;
inline constexpr int position_effect = 77;
inline constexpr int poss_resend = 97;
inline constexpr int comm_currency = 479;
inline constexpr int next_expected_msg_seq_num = 789;
inline constexpr int encrypt_method = 98;
inline constexpr int stop_px = 99;
inline constexpr int ex_destination = 100;
inline constexpr int cxl_rej_reason = 102;
inline constexpr int ord_rej_reason = 103;
inline constexpr int heart_bt_int = 108;
inline constexpr int min_qty = 110;
inline constexpr int max_floor = 111;
inline constexpr int test_req_id = 112;
inline constexpr int locate_reqd = 114;
inline constexpr int on_behalf_of_comp_id = 115;
inline constexpr int on_behalf_of_sub_id = 116;
inline constexpr int orig_sending_time = 122;
inline constexpr int gap_fill_flag = 123;
inline constexpr int expire_time = 126;
inline constexpr int deliver_to_comp_id = 128;
inline constexpr int deliver_to_sub_id = 129;
inline constexpr int reset_seq_num_flag = 141;
inline constexpr int on_behalf_of_location_id = 144;
inline constexpr int deliver_to_location_id = 145;
inline constexpr int headline = 148;
inline constexpr int exec_type = 150;
inline constexpr int leaves_qty = 151;
inline constexpr int security_type = 167;
inline constexpr int secondary_order_id = 198;
inline constexpr int maturity_month_year = 200;
inline constexpr int put_or_call = 201;
inline constexpr int strike_price = 202;
inline constexpr int security_exchange = 207;
inline constexpr int ref_tag_id = 371;
inline constexpr int ref_msg_type = 372;
inline constexpr int session_reject_reason = 373;
inline constexpr int exec_restatement_reason = 378;
inline constexpr int business_reject_ref_id = 379;
inline constexpr int business_reject_reason = 380;
inline constexpr int price_type = 423;
inline constexpr int expire_date = 432;
inline constexpr int cxl_rej_response_to = 434;
inline constexpr int party_id_source = 447;
inline constexpr int party_id = 448;
inline constexpr int party_role = 452;
inline constexpr int no_party_ids = 453;
inline constexpr int cfi_code = 461;
inline constexpr int test_message_indicator = 464;
inline constexpr int mass_cancel_request_type = 530;
inline constexpr int mass_cancel_response = 531;
inline constexpr int mass_cancel_reject_reason = 532;
inline constexpr int total_affected_orders = 533;
inline constexpr int maturity_date = 541;
inline constexpr int password = 554;
inline constexpr int ord_status_req_id = 790;
// Our own, both optional and only ever read.
inline constexpr int last_liquidity_ind = 851;
inline constexpr int venue_data = 20001;
inline constexpr int patience_us = 20002;
inline constexpr int wants_room = 20003;
}  // namespace tag

// The values of TimeInForce(59), in the order of headroom::TimeInForce.
inline constexpr std::string_view times_in_force = "0134762";

enum class Status : char {
    unanswered = '?',  // Never sent.
    pending_new = 'A',
    open = '0',
    partly_filled = '1',
    filled = '2',
    cancelled = '4',
    pending_cancel = '6',
    rejected = '8',
    pending_replace = 'E',
};

enum class ExecType : char {
    pending_new = 'A',
    accepted = '0',
    cancelled = '4',
    replaced = '5',
    pending_cancel = '6',
    rejected = '8',
    restated = 'D',
    pending_replace = 'E',
    trade = 'F',
    trade_correct = 'G',
    trade_cancel = 'H',
    status = 'I',
};

// CxlRejResponseTo and CxlRejReason.
enum class Change : char { cancel = '1', replace = '2' };
enum class Objection : int {
    too_late = 0,
    unknown_order = 1,
    pending = 3,
    duplicate = 6,
    other = 99
};

}  // namespace headroom::fix

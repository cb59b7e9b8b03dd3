# Each model is searched in full, and then once without each of its rules, which must break an assertion.
function(model_test name expected model)
  add_test(NAME model.${model}.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${expected} ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml ${ARGN})
endfunction()

function(rule_tests model)
  cmake_parse_arguments(PARSE_ARGV 1 given "" "" "SIZE;RULES")
  foreach(rule IN LISTS given_RULES)
    string(TOUPPER WITHOUT_${rule} definition)
    model_test(without_${rule} breaks ${model} ${given_SIZE} ${definition})
  endforeach()
endfunction()

set(many_restarts CLUSTERS=2 RESTARTS=4)
model_test(many_restarts holds etcd_cluster ${many_restarts})
model_test(many_clusters holds etcd_cluster CLUSTERS=3 RESTARTS=2)
rule_tests(etcd_cluster SIZE ${many_restarts}
           RULES stopping_first two_founders lives_in_token new_identity removing_only_the_dead)

set(many_terms TERMS=4 TERM_PAGES=2 NEW_CLUSTERS=3 CLIENT)
set(long_terms TERMS=3 TERM_PAGES=3 NEW_CLUSTERS=2 CLIENT RETIRE)
model_test(many_terms holds takeover ${many_terms})
model_test(long_terms holds takeover ${long_terms})
rule_tests(takeover SIZE ${many_terms} RULES ignoring_opening_pages)
rule_tests(takeover SIZE ${long_terms}
           RULES confirmation catching_up conditional_commit keeping_the_head one_page_at_a_time opening_commit
                 second_page token token_before_search epoch_order epoch_above_all restoring hearing_all
                 avoiding_retired firm_retirement)

set(runs TERMS=2 PAGES=6 WIPES=3 RUNS)
set(ends TERMS=2 PAGES=7 WIPES=2 ENDS)
set(old TERMS=2 PAGES=4 WIPES=2 OLD)
model_test(old holds lost_tail ${old})
rule_tests(lost_tail SIZE ${old} RULES bookmarking_synced_pages bookmarking_commits bookmarking_only_commits)
model_test(runs holds lost_tail ${runs})
model_test(ends holds lost_tail ${ends})
rule_tests(lost_tail SIZE ${runs}
           RULES counting_empty_disks holding_back_repair a_new_page_before_a_stamp leaving_the_disks_alone reserving
                 skipping_runs skipping_epochs)
rule_tests(lost_tail SIZE ${ends}
           RULES clean_end announcing_the_end waiting_after_a_clean_end waiting_after_a_search
                 looking_for_a_successor)

set(backups PAGES=4 FAULTS=2 BACKUP TRIAL)
set(retirements PAGES=4 FAULTS=2 RETIRE ENDS)
model_test(backups holds witnesses ${backups})
model_test(retirements holds witnesses ${retirements})
rule_tests(witnesses SIZE ${backups}
           RULES notes naming_heads remembering_heads inheriting_heads outranking passing_over_given_up_pages
                 placing_acknowledgements keeping_unexplained_notes)
rule_tests(witnesses SIZE ${retirements}
           RULES hearing_retired_nodes keeping_to_nodes_in_service)
